# Large drawn swarms: the seed's queue, stripes and coded columns

**Decision, which stands.** A volunteer [throttles no chat that has come for only one slice](#the-curb-on-liars-held-the-leader-back). Nothing else on this page is in the product. Coded columns halve the wait in one swarm and raise the mean in the five others that we ran. Plain columns get nine tenths
of that gain with no coding, so they are what to build, if anything. The trials are in the history: `git show 499f38ea:journal/archive/thin-swarms.patch` applies to e0ac4938,
with environment variables as its switches, and `seed-order.patch` beside it applies to fde48511.

**Problem.** On `scripts/draw-swarm --large` 301 to 316, the aim was a sum of p99 excess of 0.7 of 9144a3cb's. We missed it.

All figures are simulated, with no usage profile, and are one run each. Pairs are p99 / mean excess in seconds. Nothing here was run in the lab. The whole set takes 40 minutes of one core, so most trials used *thirds*:
the same swarm with a third of the layers, disks and times. Another `--luck` moves a third's p99 and mean by up to 15%.

| swarm | perfect | 9144a3cb | 9e2a28bc | fde48511 and the new order |
|---|--:|--:|--:|--:|
| 301, 308, 309 and 314: launches that wait for the seed | 602 | 656 | 655 | 639 |
| 316: the same, and chats need nearly every slice | 196 | 379 | 402 | 366 |
| 303 and 305: launches on slow uplinks | 149 | 305 | 307 | 342 |
| 302: thinly spread, and the seed dies | 15 | 165 | 152 | 155 |
| the other eight, spread beforehand | 49 | 110 | 102 | 100 |
| **sum** | 1,011 | 1,616 | 1,618 | 1,603 |
| sum of the means | | 809 | 807 | 828 |

So 0.7 is 1,131 s, within 12% of a perfect swarm. We had guessed that thin spreading was the trouble, but **launches are 83% of the sum**, and no placement made beforehand can help those.

## Where the seconds go

- **Rare slices queue at the seed.** In 308 its uplink is full of bytes that it has never sent before, so only the order can change.
- **A rare slice has one slow holder for a long time.** It is the chatter that first needed it, whose uplink is too busy for extra copies. In a third of 305, the worst chat lost 42 s in the crowd, and then about 6 s on each of
  four such slices. In a third of 316, the seed sent 16 GB of new chunks and 7 to 10 GB of repeats while chats queued for new ones. A quarter to a half of the repeats were for chats that could reach no holder.
- **In 302 the chats move as a convoy.** The leader needs 5.5 s a layer, since one of a layer's five slices usually has only two or three holders that it can reach. The others catch up, and other layers' holders idle.
- **Lookups, dials and punches are little of it:** the worst turns spend 2 to 6 s unconnected. So we did not try looking holders up ahead, or standing connections.

## Columns

A *column* is the same chunk number of every slice. A coded one is a Reed-Solomon chunk, of 256, any 77 of which give the slice. Placement keeps three whole copies, and columns fill the room of the rest.

The simulation charges for the room, for two donors having the same column, for the longer list of hashes, and for 30 ms to decode and hash a slice. A coded chunk is not passed on before that. With no surplus of whole copies,
every death causes repairs, which it runs. It still flatters columns: they are placed for free before the clock starts, as whole copies are; lost ones are not rebuilt; and no coded chunk is ever the same as a chunk that a whole holder sent.

| swarm | whole copies | coded (`COLS=2`) | plain (`COLS=1 AVOID=1.1`) |
|---|---|---|---|
| 302 | 151.6 / 46.4 | 74.4 / 31.3 | 82.5 / 35.5 |
| 307 | 13.2 / 4.8 | 14.9 / 6.0 | 19.7 / 6.8 |
| 310 | 33.2 / 7.0 | 36.7 / 8.8 | 39.5 / 12.1 |
| 311 | 4.3 / 1.5 | 10.5 / 3.7 | 6.3 / 2.6 |
| 312 | 10.0 / 0.6 | 7.7 / 1.0 | 9.7 / 1.0 |
| 313 | 9.5 / 1.9 | 11.4 / 2.9 | 9.0 / 2.4 |
| sum | 221.8 / 62.3 | 155.6 / 53.7 | 166.7 / 60.5 |

Columns win in sum, by 4% of the whole set, but only through 302, the one of these swarms that has no fast donor. Elsewhere they probably lose because a fast donor's whole copy fills a downlink and its few columns do not.
A mesh of 80 in place of 40 took 302's first 75 s from 46.3 / 20.4 to 46.6 / 18.1.

**The design that we would build** uses plain columns, on slow donors only. That restriction is untried.

1. A donor whose uplink is far below a typical downlink gets no whole copies beyond the floor. A tracker deals it chunk numbers in turn, as many as fit.
2. It fetches them as extra copies, and stores them as unfinished slices with their chunk hashes. The manifest verifies them as it is, and they can be passed on at once.
3. They count for no promise, so they need no index or repair, and are the first to be deleted.
4. One new field of `Have` says which columns it has, and of which slices. A chat asks whole holders first for the chunks that no column covers.

Coding would add a signed list of 256 hashes a slice beside the manifest, an encoder at whole holders and a decoder, for 11 s more.

## A new order at the seed

A seed adds up to 37 s of urgency for a fast uplink, even if nobody else wants the slice. And a slice that it has sent in the last two minutes ranks far back, even if its receiver has died.
In the trial, a chat marks the slices that the swarm's counts leave out, and those go to the latest chat first.

| thirds | before | the seed judges what is rare | the chat does |
|---|---|---|---|
| 301 | 59.4 / 13.1 | 31.9 / 14.0 | 36.4 / 13.5 |
| 308 | 79.0 / 20.2 | 72.1 / 21.3 | 74.3 / 21.0 |
| 309 | 66.4 / 20.1 | 64.6 / 19.7 | 66.1 / 19.8 |
| 314; with another luck | 79.0 / 29.9; 74.8 / 34.7 | 67.1 / 35.2; 57.7 / 29.2 | |
| 316 | 116.4 / 67.0 | 99.9 / 60.3 | |

The last column is on a later base. **The thirds misled us:** the bonuses are a fixed number of seconds, so at full size they matter a third as much. There the sum hardly moved and the mean rose, as the first table shows.
That column also holds all other changes up to fde48511, which we did not run by itself, so we cannot say which of them cost 303 and 305 their 35 s.

Drawn swarms 201 to 224 went from 1,275 / 513 to 1,300 / 530, and to 1,263 / 524 once the rule applied only while 16 chats await rare slices. That last run and the full-size one had a fault, which a test found afterwards:
outside such a queue, marked asks lost the bonus altogether. The patch has the fix. It gives 32.7 / 13.3 on a third of 301 and 1,274 / 514 on the small swarms, so it deserves a paired run at full size.

## What else we tried

| trial | before | after |
|---|---|---|
| Copies are balanced by the donors' NAT, so that nearly every slice has two dialable ones (`BAL=30`); 302's first 75 s | 55.4 / 20.8 | 55.2 / 20.1 |
| Slow donors fetch only their own few chunks of each wished slice (`STR=.03 AVOID=.9 LOOK=2`); a third of 305 | 62.5 / 34.5 | 59.6 / 32.5 |
| The same, twice as wide and dropped after 30 s; a third of 302 | 47.0 / 20.9 | 55.1 / 21.9 |
| First copies go strictly before repeats; a third of 316 | 116.4 / 67.0 | 123.7 / 58.0 |
| With the new order: a seed with a queue refuses repeats that have 45 Mbit/s elsewhere; the same | 99.9 / 60.3 | 107.0 / 57.8 |
| A used slice's first donor copy counts as a repair; its first three; the same | 99.9 / 60.3 | 99.4 / 57.1; 106.3 / 60.3 |
| The first of those, on a third of 305 | 64.2 / 36.2 | 71.2 / 38.7 |
| `CarriedShare=0`; a third of 316; of 308 | 99.9 / 60.3; 79.0 / 20.2 | 93.1 / 62.2; 76.9 / 20.4 |
| A rare slice is looked up again while it has a slow source; a third of 316 | 102.8 / 58.6 | 105.1 / 59.4 |
| A seed favours whatever it has never sent, though the chat knows holders; four small swarms on two seeds | 451 / 208 | 470 / 211 |
| A usage profile, as an oracle for the leader; a third of 302 | 47.0 / 20.9 | 31.4 / 13.3 |

Copies that count as repairs fail because they stall at the busy holder, and then come from the seed after all. Stripes were passed on three to four times each in 305, but only after the first chats had paid for them.

## The curb on liars held the leader back

`donor-exodus` had gone from 9144a3cb's 194 s to 248, summed over seeds 101 to 103. We suspected [the new placement](absent-donors.md), wrongly. With the curb on liars off, old and new were alike.

Its chats move as a convoy, as in 302. A lone leader needs about 2.8 s a layer, which is what the slowest slice's five holders allow, and the convoy took 4. The holders sent each chunk three times before anybody had the slice.
They were throttling the leader: it claims to be 30 s later than some follower, and whoever comes first to an idle donor has all of its recent traffic. Now the busiest networks must also have had one slice in all.

| seeds 101 to 103, to 150 s | p99 / mean |
|---|---|
| 9144a3cb; with no curb | 143 / 22.7; 123 / 20.4 |
| 3151d0bc; with no curb | 160 / 27.1; 123 / 17.9 |
| the curb allows two thirds of the traffic, and not a quarter | 135 / 21.9 |
| it allows a quarter of the uplink's capacity; an eighth | 124 / 19.0; 132 / 20.9 |
| **it allows one slice, or that quarter if it is less** | 123 / 18.2 |
| a chat asks whole holders first for the chunks that no other neighbour has; with no curb | 152 / 23.2; 122 / 17.9 |
| and a holder sends first what it has not just sent, with no curb | 120 / 17.0 |
| and all chats ask each holder for the same stripe; with no curb | 145 / 22.2; 127 / 18.1 |

A quarter of the capacity would give liars the first six seconds of any uplink, which is longer than the chats of `make hostile` take. One slice is little wherever a chat's wait is short.
The last three rows are super-seeding at volunteers, and are in [the patch of those trials](carrier-nat.md). On 302's first 100 s they gave 68, 73 and 71 s, against 66. Strict order does the same work: the leader pulls ahead, and the others follow a layer behind.

Whole runs summed to 115 s with the rule, and to 131 at ebfc84ef. There the seven guards sum to 951 s, against 9144a3cb's 1,097, and only `lone-reply` is worse, by 1%.
We did not find which change had made the same curb bite harder than at 9144a3cb.

## The whole set again

| swarms | 2ef2e4ea, with the rule above | c1cfc72d, which [believes six networks](carrier-nat.md) | and the new order at the seed (`RS=1`) | ebfc84ef |
|---|--:|--:|--:|--:|
| 301, 308, 309 and 314 | 658 | 631 | 612 | 557 |
| 316 | 401 | 398 | 356 | 354 |
| 303 and 305 | 309 | 299 | 303 | 301 |
| 302 | 140 | 116 | 116 | 116 |
| the other eight | 105 | 107 | 106 | 103 |
| **sum** | 1,614 | 1,552 | 1,493 | 1,429 |
| sum of the means | 805 | 772 | 759 | 824 |

So the new order does hold at full size. Meanwhile 05d656b4 had stopped giving a rare miss the bonus for a fast uplink, which is its main part. The rest of it (no borrowed urgency, and a slice with no reachable holder counts as unsent)
then gave 576 / 374 on 301, 309 and 316, against 578 / 371 without, so we left it out.

ebfc84ef is at 0.88 of 9144a3cb's p99, so **the aim is still missed, and the means are 2% above that commit's.** They rose after c1cfc72d, and we did not find which change did it.
It is not the bound on inherited lateness, at least in 309: its mean went from 65 to 80, and is 78 without that.

## After the rules were narrowed

9a250856 [narrowed two rules](second-copies.md) that we suspected. This is one run of each swarm with the scheduler of a1d20079, without a profile. The named ones are sums over seeds 101 to 103, and no turn failed.

| p99 / mean | 9144a3cb | now |
|---|---|---|
| **large swarms 301 to 316** | 1,616 / 809 | 1,417 / 799 |
| of those, 316 | 379 / 236 | 349 / 253 |
| 308 | 172 / 75 | 159 / 83 |
| 303 and 305 | 305 / 163 | 278 / 169 |
| the other twelve | 760 / 335 | 631 / 294 |
| **drawn swarms 201 to 224** | 1,380 / 523 | 1,229 / 506 |
| **the seven named guards** | 1,097 / 472 | 949 / 456 |
| `real-routing` | 250 / 97 | 216 / 92 |
| `cold-tail` | 18 / 9 | 17 / 8 |
| `walled-in` | 74 / 16 | 72 / 14 |
| `donor-exodus` | 194 / 19 | 130 / 13 |
| `bad-night` | 187 / 83 | 154 / 71 |
| `lone-reply` | 148 / 148 | 149 / 149 |
| `home-links` | 226 / 99 | 211 / 111 |

The large swarms' means are back under 9144a3cb's, though not down to c1cfc72d's 772. Their p99 is still 0.88 of it.

**The mean of `home-links` is still 12% higher,** or 4% over twelve seeds. The cause is the rule that puts [rare misses](second-copies.md#rare-misses) first. It trades the mean for the p99, which is no bug, so we changed nothing.

| one change at a time | `home-links`, seeds 101 to 112 | 308 | 316 |
|---|---|---|---|
| 9144a3cb | 796 / 362 | 172 / 75 | 379 / 236 |
| now | 718 / 378 | 159 / 83 | 349 / 253 |
| no miss is rare (`RareChance=0`) | 777 / 361 | 155 / 78 | 350 / 249 |
| no wide gaps at the seed (`LeaderShare=9`) | 710 / 373 | | |
| no stock, and almost no dials for idle uplinks | 712 / 376 | | |
| six helpers | 719 / 377 | | |

That rule explains over half of the rise in 308, and little of that in 316, whose cause we have not found.

## What to try next

- Get a rare slice's second copy without its first holder's uplink: the seed sends it through idle donors, a stripe each, and they keep their stripes.
- Let a chat's forecast of its stops count rare slices at what they really cost. Models with a hot set have no forecast today.
- Plain columns on slow donors. Only they, or a usage profile, can make the leader of a convoy faster than its slices' few holders.
