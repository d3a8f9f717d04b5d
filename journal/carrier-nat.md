# Launches behind carrier NAT

**Decision, which stands.** An uploader believes a lateness that six networks claim, and up to half as much again. A later turn inherits at most 10 s of lateness.
Nobody is favoured for its NAT: we built that in four forms, and it only moves the wait from symmetric chats to cone ones.
`git show b10cc7fb:journal/archive/carrier-nat.patch` has the trials. It applies to 258b4a5e, with environment variables as its switches.

**Problem.** A fifth of `release-night` had a p99 excess of 234 s, and the aim was 194, or 0.6 of 9144a3cb's. A symmetric chat can use only dialable uplinks, and those were 97% busy.
The two fluid swarms have 224 s, so there seemed to be [little to win](the-peak.md#carrier-nat).

All figures are simulated, without a profile, and one run each. Pairs are p99 / mean excess in seconds, summed over a set. Nothing here was compared in the lab; one run of 22 nodes there had no wrong or failed turn.

| name | run | one core takes |
|---|---|--:|
| the fifth | `release-night --fraction 0.2 --until 1300`. Its p99 is its fourth worst turn, and a whole run's is the fifth. | 12 minutes |
| the quarter | the same nodes, with a quarter of the layers, disks and times. The bonuses and `HeavyGapS` are a quarter too, or it would mislead. It had the same worst chats. | 4 minutes |
| the minis | the quarter with 70 chatters and 21 donors, on seeds 3, 4, 8 and 14. Like policies differ by 5% in their sum. | 3 minutes |
| flat launches | the eight among `draw-swarm --flat` 401 to 416 | 5 minutes |

The first three are all made from `release-night`, and the rules were found on them. So the drawn swarms are the only independent check.

## What physics allows

We wrote a fluid swarm with three nested limits: symmetric chats share the dialable uplinks, those and the cone chats share the dialable and cone uplinks, and all share all. It serves first whoever would end latest, and knows each reply's length.
No prompt ends before the model has left the seed. It is an estimate of the best, and not a proof. Figures are its p99 excess for a fifth of `release-night`.

| seed | 21 | 101 | 102 | 103 | 104 |
|---|--:|--:|--:|--:|--:|
| a stop costs 0.05 s, and no byte is wasted | 108 | 79 | 309 | 34 | 433 |
| a stop costs 0.13 s, as ours do, and 95% of each uplink is useful | 128 | 110 | 315 | 73 | 462 |
| 90% | 166 | 126 | 461 | 73 | 607 |
| and a second turn inherits 0.4 of the first's lateness | 176 | 133 | 520 | 73 | 707 |
| 90%, and cone chats' lateness counts as 0.5 of itself, dialable chats' as 0.3 | 143 | 124 | 446 | 94 | 607 |

So the two yardsticks are far too kind here, since they share dialable uplinks evenly. And **the draw matters more than any policy**: it decides how many of the few fastest uplinks are dialable.
On a bad draw each point of efficiency is worth 30 s, and the worst turns come late, when dialable chatters have left.

## What gained

| | before | six networks are believed | and at most 10 s is inherited | 9144a3cb |
|---|---|---|---|---|
| the fifth | 226 / 70.7, to 1,100 s | 218 / 75.0 | 195 / 74.3 | 324 / 98.7, whole |
| the same with seed 102, to 1,100 s | 144 / 55.7 | 148 / 55.1 | | 222 / 74.2, whole |
| flat launches | 894 / 386 | 830 / 378 | 827 / 381 | 1,214 / 420 |
| drawn swarms 201 to 224 | 1,291 / 505 | 1,288 / 517 | 1,270 / 520 | 1,380 / 523 |
| [16 large swarms](thin-swarms.md) | 1,614 / 805 | 1,552 / 772 | | 1,616 / 809 |
| `launch-small --exaggerate 0.2 --until 130`, seeds 101 to 103 | 98 / 40 | 92 / 41 | | |

The first two columns are 2ef2e4ea and c1cfc72d. ebfc84ef also has new rules for the front and for stops, and gives the fifth 202 / 68.9. That is 0.62, so **the aim is narrowly missed**.

**The curb on liars was the largest loss.** It throttles the five busiest networks that claim to be 30 s later than some waiting chat. In a crowd that is minutes late, every newcomer is such a chat, and the busiest networks are the fastest downlinks.
A chatter already believed as much lateness as it had had itself. But the scarce uplinks belong to the seed, to donors and to dialable chatters, which are never that late.
We found it by turning the curb off (`HeavyGapS=1000`), which is worth trying first on any swarm.

Where six networks claim to be late the curb protects nobody, since the sixth is served in place of the five. Believing that claim took the minis from 281 / 101 to 242 / 96.
The three chats on 2.5 Gbit/s that lead in the quarter are much later than the sixth, and were still held to two thirds of the seed:

| what is believed, times the sixth claim | 1 | **1.5** | 2 | 3 | no curb at the seed |
|---|--:|--:|--:|--:|--:|
| the second worst of them, at 75 s | 57.2 | 46.0 | 44.8 | 44.5 | 41.1 |

That factor has a price. A well-aimed lie could make others 30 s later than the crowd, and can now make them half the crowd's lateness later still.

**Inherited lateness** lets second turns go first, which lowers the mean. But in a crowd that is minutes late it pulls their bytes forward into the peak: symmetric chats' second turns were 83 s late at the median, and their first 190. They are now 106 and 157.
The flat launches did not gain, probably because their second turns begin after the peak.

## What gained nothing

**Sparing busy uplinks** (`N2=1`): a chat does not ask a busy source for a slice whose idle holders could fill its downlink. By itself it gave the minis 302 / 95, and took the small swarms from 1,280 / 519 to 1,328 / 531.
Applied only while the downlink is full (`N3=1`), on top of both rules above, it gave the flat launches 812 / 369. But four flagships went from 336 / 297 to 357 / 319, and four days from 98 / 26 to 106 / 28.

**Favouring those who can reach least.** An uploader discounts a requester's urgency, in so far as the slice has other holders. All rows include `N2=1`.

| who is discounted | the minis | the quarter: mean of the worst tenth |
|---|---|---|
| nobody | 302 / 95 | 52.1 |
| each step of better reach, by 0.7 (`N1`) | 279 / 90 | 48.7 |
| all but symmetric chats, where those are many (`S1`) | 280 / 91 | 51.0 |
| a kind of NAT whose median claim is lower (`G`) | 292 / 94 | |
| nobody, with an early form of the new curb | 251 / 89 | 48.4 |
| `S1`, with that curb | 275 / 91 | |
| whoever is less late than the latest symmetric chats (`CV`), with that curb | 248 / 95 | 49.1 |

The quarter's first three rows also had `CAP=4` and `StopS=0.2`, and its last two `CAP=0`. We had guessed that only dialable uplinks are scarce. But no cone chat can use a symmetric uplink either, so in the mean draw the two kinds are about equally short.
A fixed discount gains on seed 21, as the fluid swarm says, and on other draws it makes cone chats the worst.

| other trials | result |
|---|---|
| `StopS=0.2`, so that long replies are spared more beforehand; with `CAP=4` | The minis: 286 / 95 against 280 / 91. The stops then take that much longer. |
| `FirstCopyS=100`; `SeedFactor=0.3` | The quarter's leaders had 60.5 and 61.2 s, against 58.3. Three quarters of the seed's bytes are new already. |
| A full uplink with over three batches in the transport slows its clock to 70% (`CK`) | One mini: 56.0 / 25.3 against 51.1 / 22.8, and stops were no cheaper. |

We did not try working ahead, since dialable uplinks idle only 2 to 9% until 1,100 s. Nor did we try stocking dialable nodes: from 300 to 800 s they take at least three quarters of their bytes from symmetric uplinks already.

## What is left

- **Long replies to short prompts** are the five worst turns. They have 430 to 580 stops at 0.2 s each. A stop is served at once, but then shares a fast uplink equally with 5 to 15 other connections.
  Dealing it to more sources, or a priority among connections in the transport, would be next.
- **For the first 300 s, symmetric chats get only half of the dialable uplinks,** because all kinds are equally late then. A tracker knows which kind of NAT is short in this swarm, and could turn the discount on only there. The fluid swarm puts that at up to 14%.
- **Duplicates and wrong guesses** were 4 to 8% of the dialable uplinks at the peak at 3151d0bc.
- **Circuits carry bulk.** One is opened for a stuck slice, and is then used for everything. Trackers carried 1.9% of the fifth's bytes, where they had carried 0.8%. That is some 3% more for the scarce uplinks, so it accounts for part of the gain.
