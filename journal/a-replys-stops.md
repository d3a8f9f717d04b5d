# A reply's stops

**Decision, which stands.** A chat's urgency is the lateness that its turn will *end* with: what it has lost so far, and what the stops of its reply will cost. A stop that fits in the
downlink is dealt out at once, each chunk to the source that could deliver it soonest. A chatter that has been late itself believes others who claim to be as late.
[The end of a wait](endgame.md) later changed how the sources of a deal are chosen, and [a third pass](#a-third-pass) has the current figures.

**Problem.** With flat routing a reply stops hundreds of times for one or two experts. `real-launch` had a p99 excess of 270 s where a perfect swarm has 89.

All figures are simulated, with no usage profile, and each is one run. To keep wrong guesses out of them, prefetching is off (`MaxGuesses=0`) unless a table says otherwise.

- *The cut-down launch* is `real-launch` with 10 layers, 900 MB of dense weights, 36 chatters over 340 s who stay 190 s, and 12 donors. Its p99 is its worst turn, and moves by about 4 s
  with any change. *Top* is the mean of its slowest tenth, which is steadier.
- *Four launches* is the sum over the drawn swarms `--flat` 404, 406, 410 and 414.
- *A stop* is the mean time that a first turn's reply waits at one, beyond what its downlink needs for the missing bytes.

## Where the seconds went

We printed each turn's excess at the end of its prompt and at its end. In `real-launch`, ordering by lateness worked exactly: at the peak every prompt ended 123 to 146 s late.
Then each reply added its own stops, at 0.16 to 0.2 s each, although it now ranked first. The worst turn had a prompt of 27 tokens and a reply of 48: 123 s, and then 591 stops for 115 s more.
One with 99 and 17 tokens added 23 s. So p99 excess is the crowd's level plus the longest reply's stops, and there are two things to do: delay such chats less beforehand, and make a stop cheaper.

**What physics allows.** A stop cannot cost less than one round trip, which is 0.035 to 0.05 s to a fast source here. That is 27 s for 591 stops. Only a guess or a draft can hide it.

## Urgency

The forecast has to be there at the turn's first request. A newcomer to a crowd that is 130 s late is held back for 130 s at once, while it is still fetching the dense weights and no expert has
been picked. So it cannot rest on the chat's own picks. It uses the prompt's length *n*, and the *variety* *V* of a layer: the sum of *p*(1 − *p*) over the swarm's counts, which is how many experts one chat uses and another does not.
A reply of *R* tokens is expected to miss 1.5 *V* ln(1 + *R*/*n*) experts a layer. A model with a hot set has no variety, and so no forecast. In the cut-down launch this foretold 183 to 301 stops for the slowest first turns, which had 101 to 373.

| `real-launch`, seed 11 | p99 | top | mean |
|---|--:|--:|--:|
| before | 239 | 214 | 117 |
| no curb on liars | 237 | 213 | 119 |
| no curb, and an oracle of the stops left, at 0.12 s each | 208 | 192 | 120 |
| the same, with dealing and `CarriedShare=0` | 164 | 160 | 115 |
| dealing, the new curb, `CarriedShare=0` and no endgame; no forecast | 189 | 170 | 105 |
| the same, with a forecast that always has 32 tokens left | 190 | 171 | 110 |
| **the same, with one that counts down to three tenths of that** | **176** | **164** | 109 |
| the same, with 10 s more for any reply | 181 | 166 | 109 |

With prefetching on, four launches give 285 without the forecast and 264 with it, and their means 114.3 and 115.3.

- **A forecast must count down.** We first reasoned that a reply which has not ended may well be long, and kept its remaining length constant. That gained nothing: it only moves a chat's place in the queue, for the whole turn.
- **Too large a forecast is worse than none.** With the constant one, the cut-down launch gave 83 s with none, 87 at 32 tokens and **111 at 120**.
- **A bonus for replies only costs.** With the oracle, 15 s took four launches from 235 to 258. A reply that has slack should wait like anyone else.
- **The reply's length is learnt only from the node's own earlier replies,** so a first turn relies on the prior of 32 tokens. That suits our scenarios. Real replies are longer, and the forecast is then too small, which is the safe side.

The prompt's length shows in the urgency. A private chatter therefore states a typical one.

`CarriedShare` stays at 0.4. At zero, with prefetching, four launches go from 264 s to 252 and 24 small swarms from 1,309 to 1,279, but their means rise by 1% and 2%.

## The cost of a stop

Sources were asked for a little at a time, by a measured rate that dated from when the chat was at the back of the queue. So a stop took several round trips.

| the cut-down launch, with no curb, `CarriedShare=0`, and an oracle of the rate of stops | p99 | top | mean | a stop | overfetch |
|---|--:|--:|--:|--:|--:|
| not dealt | 88 | 85 | 51.2 | 0.159 | 1.088 |
| **dealt, in replies** | 79 | 73 | 46.3 | 0.135 | 1.068 |
| and no endgame at busy sources | 80 | 72 | 44.4 | 0.136 | 1.034 |
| and no endgame at all (the base of the rows below) | 76 | 71 | 44.4 | 0.134 | 1.024 |
| not dealt | 87 | 80 | 47.4 | 0.159 | 1.027 |
| dealt in prompts too, which needs no rule for replies | 74 | 69 | 43.8 | 0.135 | 1.025 |
| no regard to recent waits at a source; three times as much | 74; 76 | 70; 72 | 44.6; 44.4 | 0.136; 0.137 | |
| slow sources taken at 70% of their uplink | 76 | 71 | 44.2 | 0.136 | |
| no source taken at over 30% of the downlink; over 15%, and slow ones at their whole uplink | 78; 104 | 75; 87 | 47.5; 54.0 | 0.152; 0.197 | |

On the final code with no forecast, where a stop costs 0.131 s, these gained nothing: taking the seed for half as fast (0.143), adding each source's measured trip (0.138), ignoring the node's own
uploads to a source (0.140), dealing at every event (0.130), and dealing twice the downlink's room (0.129). Dealing by measured rates alone costs 0.187 against 0.163.
A source's word is believed up to four times its measured rate, which costs nothing against believing it fully (0.163 and 0.167).

**Dealing in prompts was a mistake.** It shipped first, as the simpler rule, and the figures from the final code on this page include it. With prefetching, `donor-exodus` on seeds 101 to 103 then gave 238 s in sum,
against 204 with no dealing and 194 at 9144a3cb. We guessed that slow holders were being dealt seconds of work before better ones were dialled. But dealing at most half a second ahead gave 248, and we did not find the cause.
So only replies are dealt, which gives 202. Not counting a source as silent while it owes only extra copies gained nothing either (107 to 108 s, over the four idle swarms below, with prefetching).

**In an idle swarm a stop costs 0.074 s,** over the drawn days 405 and 409 and flagships 407 and 415. That needs the endgame: without it, day 409 goes from 13 s to 26. Less slack in the deadline changed nothing there,
and dealing three times the room gave 0.071.

**In a crowd the rest is in the senders' links.** The last chunk of a stop comes from a fast source 98 times in 100. It was asked for 0.01 s into the stop, was held for 0.07 s, and took 0.19 s to cross, beyond its round trip.
A link is shared equally by its connections. To stay 98% busy, a fast uplink needs many of them in flight to receivers whose downlinks are full, and an urgent batch is then one among many.

| at the sender | a stop | mean |
|---|--:|--:|
| no change (no endgame, and no moves that gain under 1 s) | 0.136 | 42.9 |
| every reply ranks first | 0.139 against 0.150, of those that end at a fast volunteer | |
| a reply's batch passes the clock (with the endgame at idle sources) | 0.130 | 43.4 against 44.4 |
| batches only by the clock (the same) | 0.136 | 44.9 against 44.4 |
| `ClockShare=0.9` | 0.119 | 50.4 |
| both rules, and `ClockShare=0.93` | 0.110 | 47.3 |
| only by the clock, with `ProbeShare=0` and batches half as long | 0.123 against 0.131 | 41.3 against 42.9, with 16% more messages |

So a cheaper stop is bought with idle uplink, and the crowd pays more than the replies gain. We kept none of these. Passing the clock would need a flag in `Request`, for about 2 s of 176.

## The curb on liars

[The curb](the-five-busiest.md) holds back the five busiest networks that claim to be 30 s later than some waiting chat. In a crowd that is minutes late, every newcomer is such a chat, so the curb
held back the honest chats that were latest. Starting from the median claim ends that, but a lying majority could lift it. No peer's word can show that a crowd is late, but the uploader's own chat can. So the 30 s now
count from that too, fading over ten minutes.

| the cut-down launch | p99 | top |
|---|--:|--:|
| the old curb | 96 | 81 |
| **from the node's own lateness** | 87 | 78 |
| no curb | 87 | 78 |

Donors and seeds have no chat, and keep the old curb. Lifting it everywhere would gain little more: 584 to 577 s, over the launches 406, 408, 412 and 416, where NAT is the limit (with prefetching).

With `--exaggerate 0.2` and prefetching, the honest chats of `launch-small` at a quarter of its size have the same p99 to the digit on four seeds, and four launches give 327 s with the old curb and 317 with the new.
A liar that knew an uploader's own lateness could claim just under 30 s more. It could already do the same with the least late chat that waits there.

## Where `real-launch` stands

| seeds 101, 102 and 103 | p99 | share of 9144a3cb's | sum of means | overfetch |
|---|---|--:|--:|--:|
| 9144a3cb | 315, 278, 357 | | 437 | 1.27 |
| c3729aa6, which has the new rule for guesses too | 235, 218, 295 | 0.79 | 424 | 1.12 |
| the same with `MaxGuesses=0`, `EndgameS=0` and `CarriedShare=0` | 222, 196, 257 | 0.71 | 403 | 1.02 |

The aim was 0.7. We did not run those three settings one at a time here.

## A third pass

Figures are p99 / mean excess in seconds. *Launch*, *fibre* and *drawn* are [sets of cut swarms](guessing.md#one-rule-for-drafts-and-the-endgame-too).

| | seeds | 9144a3cb | 3151d0bc | 611f9d0a | share of p99 | aim |
|---|---|---|---|---|--:|--:|
| `real-launch`, summed | 101 to 103 | 950 / 437 | 683 / 384 | 608 / 362 | 0.64 | 0.7 |
| `flagship` | 101 | 261 / 180 | 135 / 96 | 108 / 72 | 0.41 | |
| | 102 | 283 / 202 | 179 / 97 | 120 / 83 | 0.42 | |
| | 103 | 225 / 150 | | 59 / 44 | 0.26 | |
| | summed | 769 / 532 | | 287 / 199 | 0.37 | 0.4 |

Those include other changes to uploads and placement, which gave most of `flagship`'s gain in the mean.

**A stop costs a fast downlink more.** In the launch it cost 0.08 s on 100 Mbit/s, 0.14 on 300 and 0.17 on 500, even when replies ranked first. In `flagship` it cost 0.06 s on 1 Gbit/s and 0.12 on 2.5.
Traces showed why: a full uplink of 500 or 1,000 Mbit/s gave each connection 50 to 200. The urgency now allows a round trip, 0.02 s, and 0.2 s times the downlink's share of the fastest neighbour's uplink.
By itself that took `flagship` from 117 / 73 to 94 / 73. The same chat, with 1,019 stops, is usually the worst, and it moves by 10 s with any change.
A steeper form did nothing for `real-launch` (644 / 350 to 643 / 355). With no constant term, and two other trials, `flagship` rose from 135 to 150.

**An awaited ask that will meet the layer's deadline is not moved,** in a crowd or on a full downlink. Applied everywhere, that took the launch from 52.3 / 29.8 to 52.7 / 29.2, and its duplicates from 1.9 to 1.5%.
Drawn went from 34.6 / 15.1 to 34.3 / 14.8. But 12 seeds of `home-links` went from 780 / 354 to 803 / 359, hence the condition.

| what gained nothing, each by itself on 3151d0bc | launch | fibre |
|---|---|---|
| no change | 52.3 / 29.8 | 21.5 / 12.9 |
| senders pace each receiver at its downlink's rate | 52.6 / 29.6 | 20.9 / 13.0 |
| that, and batches only by the clock; and prompts at 30% for each source | 52.2 / 29.7; 52.9 / 29.8 | 22.0 / 13.0 |
| a fast node asks nothing of a slow one whose reply it serves | 51.8 / 29.5 | |
| an oracle of the stops left, with their cost by downlink | 54.6 / 30.0 | 21.7 / 13.8 |
| that cost, and replies expected to have 48 tokens | 55.0 / 30.5 | 22.6 / 14.0 |
| a busy seed is not asked for what volunteers have at 0.4 of the downlink; at 0.15 | | 26.3 / 16.0; 37.6 / 19.6 |
| `ScarceS=8` | | 24.0 / 13.1 |
| `CarriedShare=0` | 50.7 / 30.7 | |

With the oracle, the worst turns became slow chats that lost 5 to 12 s to duplicates. Two trials on the launch's seed 101, with replies ranked first, bound what a stop could gain.
Dealing equally to all fast holders took it from 0.144 s to 0.136, with half as many duplicates again. Telling each sender its link's true backlog gave 0.139, or 0.112 with half the batch size, and took 3% off the mean.

**Where the seconds still go.** In `real-launch` the median first turn is 158 to 215 s late, against a perfect swarm's p99 of 97 to 134. The peak is 89% efficient, and second turns go ahead of first ones.
The worst turns are 30 to 40 s later still: they have 400 to 600 stops at 0.19 s. In `flagship` the worst loses 55 s in stops, and 53 before them at the full seed.

## What we would try next

- **Space other batches out while any much more urgent chat has one unwritten,** as `rare.go` does for rare misses. With a margin of 5 s and a stretch of 1.5, the launch went from 53.3 / 29.1 to 51.0 / 28.5 at eead29f9,
  and a stop from 0.185 s to 0.163. The whole `real-launch` gained less: 608 / 362 to 601 / 368, or 582 / 369 with `CarriedShare=0` too. We had no time to try it against liars or a full seed, where [a like rule lost](endgame.md#why-flagship-still-waits).
- Learn replies' lengths from the swarm. A request's token limit would foretell them exactly in the lab, but not for real users, so we did not use it.
- Let the transport give one connection a larger share of the uplink. The governor paces all connections together, so on real links it could, though the emulated links would not show it.
