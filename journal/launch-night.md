# A crowd that needs all of the swarm's uplink

**Decision.** Four small changes make a flash crowd waste less uplink: volunteers rank prefetches like awaited slices, a seed leaves room for the leading chat, a newcomer with an idle uplink is served early,
and a chatter starts with 40 neighbours. They stand, since 77dfdfcf. The trials that lost are in e60a2176, each behind a switch.

## The problem

The first full run of `launch-night` after 55b2be3, at c40e9a8, gave a p99 excess of 41.7 s. That is better than the 61 s of 55b2be3, but the margin of 36.9 s is far from its bar of 20.
The run was valid, with a lag of 10 ms, and none of its 8,000 turns was wrong or failed. It had 24 cores of a machine whose other 8 were building and testing, and simulations at idle priority shared its own.

    kestrel-lab run scenarios/launch-night.yaml --no-profile --seed 101 --slow 3 --out out/launch-night

The slow turns were of two kinds.

- **The front.** Fast chats that began in the first 40 s were 44 to 64 s late. They had caught up with the leading chat, which took 2.8 s for a layer that its downlink could carry in 1.7.
- **The plateau.** Some 700 chats that began in the first 220 s were all 35 to 43 s late, whatever their links. Serving the latest first had spread one shortage evenly.

## The roofline

From 100 s to 200 s, the chats' downlinks together could take 142 to 183 Gbit/s, and all the uplinks in the swarm come to just the same. So the ideal swarm has no slack there, and every idle uplink turns into lateness:
each 1% that idles through the peak costs about 1.7 s. The lab delivered 82% of all uplink. A margin of 20 s needs about 91%.

The simulation agrees with the lab at full size: 1,094 GB against 1,120 after two minutes, and a p99 of 39.7 s. It shows where the rest goes, here at about 105 s:

| | Gbit/s, of 152 |
|---|--:|
| slow donors, idle because they hold none of the new model | 7.7 |
| chatters of the smallest model, idle | 6.2 |
| the crowd itself, idle; mostly fast uplinks in their first ten seconds | 4.3 |
| fast donors and the other chatters, idle | 4.9 |
| sent to donors, mostly so that they can pass it on | about 6 |

`--fraction` hides the first row, because fewer donors each hold more of the model. That is why a fifth of the swarm had predicted 24 s.

## What each change gains

These are simulations of the whole of `launch-night`, with seed 201, cut off at 430 s. The p99 is then the excess of the 80th worst turn. Each row adds one change to those above it, and each is one run, with a noise of about 1 s.
The other columns are that change by itself, as a ratio of the sums of p99 excess over 3 seeds of `launch-small`, 57 small swarms and 14 large ones. Their noise is 1%, 1% and 3%.

| | p99 excess, s | the worst turn | seed repeats | `launch-small` | small | large |
|---|--:|--:|--:|--:|--:|--:|
| before | 39.7 | 77 | 1.63 | | | |
| only a seed ranks prefetches last | 39.0 | 77 | 1.62 | 0.93 | 1.00 | 1.00 |
| the seed leaves room for the leading chat | 36.5 | 44 | 1.28 | 1.00 | 1.00 | 0.98 |
| 40 neighbours at the start | 35.6 | 56 | 1.39 | 1.00 | 1.00 | 1.00 |
| a newcomer is served early | 33.3 | 50 | 1.26 | 0.96 | 1.00 | 1.02 |

The full-size runs had the trials' forms of the second and fourth changes, `Slow=2` and `NewS=12`. The forms that ship are bounded, as described below, and were compared with those only on smaller swarms.

**Prefetches.** A chat waits for all of its sure slices in the end, so their order costs it nothing. But every chat awaits slices in the same order, and prefetches the rarest first. Ranking prefetches last had left a crowd
with less to trade. A seed keeps the old order, since without it the small swarms were 1.5% worse.

**Room for the leading chat.** It ranked first at the seed, but a link is shared equally by the connections that have bytes waiting, and there were seven. Ranking cannot help with that; only slack can.
So a batch that volunteers could supply as well is now followed by a gap, while one chat is taking many first copies.

| seconds for a layer at the front, on three seeds; the least possible is 1.7 | |
|---|---|
| before | 2.8, 2.9, 2.8 |
| more urgency for the leader, or for first copies; a longer endgame | 2.6 to 3.0 |
| common chunks are held back while a first copy is in the transport | 2.5 to 3.2, because other batches filled the link |
| the seed always sends at 80% of its rate | 1.9, 2.3, 2.0, but a swarm that waits for its seed would lose a fifth |
| gaps while any first copy is in the transport | 2.0, 2.0, 2.3, but one stalled stranger could keep them open |
| gaps in proportion to all first copies (ec4a1e05) | 1.9, 2.1, 2.3, but a small swarm with real routing was 4% slower |
| **gaps that grow with one chat's first copies** | **1.9, 2.0, 2.3**; that swarm is 2.5% slower |

**Newcomers.** A chat that has just arrived is not late, so it was served last, and had nothing to pass on. Fast uplinks were 3% used in their first three seconds. Now a chat claims up to 15 s more, which fades over its first
1,000 chunks and as its uplink gets busy.

## In the lab

`launch-night` itself has not been run in the lab since these changes. This is `launch-small` in real time, before and after them, with each run on its own virtual machine of 8 cores. No turn was wrong or failed, and no run was void.
An earlier try, with all six on one busy machine, was void and was stopped.

    kestrel-lab run scenarios/launch-small.yaml --no-profile --seed 101 --out out/launch-small

| seed | p99 excess, 03a279ea | 77dfdfcf | mean excess, 03a279ea | 77dfdfcf |
|---|--:|--:|--:|--:|
| 101 | 23.3 | 20.1 | 9.4 | 8.4 |
| 102 | 23.5 | 22.5 | 9.6 | 8.6 |
| 103 | 28.0 | 25.9 | 10.6 | 10.0 |

Both sums fall by 9%, where the simulation had promised 11%. Beside [the runs of 55b2be3](archive/third-round-runs.md) on those seeds, p99 excess is now 0.80, against a bar of 0.85.

## What lost, or is unproven

| trial | result |
|---|---|
| More copies of hot slices, made twice as fast, and reserved for the donors that have little else to offer | Slow donors went from 40% to 54% used, and p99 excess from 35.6 s to 34.0 in one run, for 8% more messages. That is near the noise, and we did not take the three parts apart, so it is not kept yet. |
| Wishes to 12 or 16 helpers, and a helper that acts on two wishes | Under 1% more bytes in `launch-night`, and 8% more messages in drawn swarms. |
| 2.5 times as many dials | none |
| Extra urgency for a chat that has nothing to prefetch | `launch-small`'s mean was 3 to 6% better, and its p99 4 to 14% worse. |
| A seed serves common chunks last | Seed repeats fell by 2 to 4%, and p99 did not move. |
| A sixth of the guaranteed share for extra copies | `launch-small`'s mean was 3.5% better, and its p99 unchanged. A new model would reach its three copies later. |
| Two batches at once on a fast uplink | none |

## Wrong guesses

- We took `real-routing`'s overfetch of 8% for wrong prefetches. Counted by cause on a smaller swarm of its kind, only 3.5% arrives during a turn. Prefetching less made its p99 13 to 24% worse.
- We expected hot copies on slow donors to be the largest gain, since theirs is the largest idle uplink. Looking into it did show a fault: copies made without pacing left a debt that stopped all popular copying for five minutes (dc09a31f). Fixing that gained under 0.5%.
- One sweep made the newcomer's claim look harmful at a seed, by 8% of the mean. A run without the claim, and with the same random choices, was as bad. So there is no exception for seeds.

## A turn that failed

One trial failed a turn in small swarm 204, through a fault that the product had too. A seed chose among all of a chat's asks by scarcity, so that chat's own prefetches could starve the slice that it awaited, until it gave up.
A hostile source could do the same on purpose, because the chunks that it kept sending hid its silence. A seed now keeps to the class of an ask that has waited a second, and a source that skips an awaited ask loses it.
Both have scripted tests.

## What is left

About 28 s of margin, in the simulation. A donor with 25 Mbit/s repays a copy only if several chats take that slice from it, although each of them has thirty faster sources for it.
Next we would give each slow donor a fixed stripe of the hot slices, and have every chat take that stripe only from such donors. A [usage profile](usage-profile.md) removes the front, since nobody has to lead.
