# Idle uplinks first, and outbidding for busy ones

**Decision.** A chat fills its downlink from idle uplinks before it competes for busy ones. A chat that is much later than its neighbours treats busy chatters as idle:
it sends them its wishes, and they fetch early what their own chats are sure to need. The first rule stands, and the second [has been deleted](rules-that-stopped-paying.md). Together they took about a quarter off the p99 excess of a fifth of `launch-night`, and the aim was half.
The first rule is a clear gain. The second holds in [the whole swarm](#the-whole-swarm) too. [A second pass](the-peak.md) took up what is left.

**Problem.** At the peak of `launch-night` only 82% of all uplink carried needed bytes, and each point is worth about 2 s of p99 excess. In launches of flat models, fast uplinks behind NAT
idled a third of the time with asks in hand.

All figures are simulated, without a profile, and one run each. The *fifth* is `kestrel-lab sweep launch-night.yaml --seed 7 --fraction 0.2 --until 150`, which takes 70 s.
Its p99 is its third worst turn, and policies that hardly differ are up to 2 s apart in it, and 0.2 s in the mean. Figures are p99 excess / mean excess, in seconds.

## Why uplinks idled

We split each uplink's idle time at the peak by the state of its scheduler, and each byte by the NAT at both ends.

| uplink | used, % | all that was asked is on its way | waiting for its own clock | all askers are backed up | not asked |
|---|--:|--:|--:|--:|--:|
| `flat-launch-406`: 2,500 Mbit/s, symmetric NAT | 36 | 13 | 0 | 44 | 5 |
| `flat-launch-414`: the same | 44 | 10 | 2 | 19 | 26 |
| `release-night` at 0.08: 500 Mbit/s, symmetric NAT | 60 | 16 | 3 | 3 | 17 |
| the same run: 500 Mbit/s, cone NAT | 94 | 2 | 2 | 1 | 1 |
| `launch-night` at 0.2: 500 Mbit/s, dialable | 93 | 1 | 3 | 1 | 2 |
| the same run: 10 to 50 Mbit/s, dialable | 88 | 1 | 2 | 0 | 8 |

**Behind NAT, the receivers are the limit, and not windows or shallow asks.** Only dialable chats can reach a symmetric uplink. In swarm 406 those chats' downlinks were 93% full, and had half the capacity
of the fastest symmetric uplinks. No policy can use the rest. What can be mended is that dialable chats also took from uplinks that others could reach: in `release-night`, 216 of their 349 GB came from cone uplinks,
while symmetric ones were 40% idle. The dialable uplinks were already well aimed there, with 71% of their bytes going to symmetric chats.

**Slow uplinks were crowded out of the receiver's window.** A chat may have only so much asked for at once, and the quickest sources are asked first. In a crowd those asks wait at their sources, and use the window up.
That is also why dialable chats left symmetric uplinks idle.

## Idle uplinks first

An idle source now counts only the asks at other idle sources against the window. When those fill the downlink, no room is left for busy ones.

| on the fifth, run to 220 s | p99 / mean | efficiency, % |
|---|---|--:|
| before | 29.9 / 15.8 | 87 |
| idle sources get a quarter more window | 36.6 / 14.4 | 89 |
| **two windows; idle is a load under 0.7**; under 0.93 | 38.4 / 14.6; 40.6 / 14.9 | 88; 89 |
| 0.4 s of asks ahead, at sources and for the downlink, instead | 39.6 / 14.8 | 89 |
| 40 Have messages a second instead | 29.5 / 15.7 | 87 |

With idle meaning a load under 0.8, it took `release-night` at 0.08 from 262 / 89.1 to 248 / 83.5. With unrationed dials to idle peers as well, the first 240 s of the whole `launch-night` (seed 101) went from 9144a3cb's 32.7 / 15.4 to 37.5 / 12.6, at 86% efficiency.

## Why the worst turns then got worse

Every way of using idle uplinks improved the mean and hurt the p99. The worst turns were the same ten or so: fast downlinks that arrive in the first 25 s. A trace of one showed why.
These chats are at the front of the model, where a slice has two to four holders. They live on helpers, and a helper helps only while it is idle. Once the chats behind had put every uplink to use,
the front was down to two volunteers and the seed, although it was 25 s late and the others 3. Urgency ordered each uplink's queue, but had no say in what an uplink should hold.

So idleness is now relative. The *going rate* is the median urgency of a node's neighbours, which their requests already state. A chat *outbids* if it is 6 s above that.

| on the fifth | p99 / mean |
|---|---|
| before | 29.5 / 13.5 |
| idle uplinks first, by itself; all the rows below include it | 44.9 / 12.1 |
| any busy node helps a chat that outbids by 4 s; by 14 s | 27.2 / 13.8; 33.3 / 13.3 |
| only busy chatters do, with slices that they are sure to need | 34.8 / 12.3 |
| and one wish is enough, and they borrow its urgency | 33.3 / 12.1 |
| and they fetch such a slice as if their engine awaited it | 28.1 / 12.0; 25.5 / 12.1 once it was written properly |
| and 14 helpers; 4 | 48.5 / 12.7; 22.2 / 11.9 (with the next table's free dials) |
| 4 helpers for a chat that outbids, and 6 otherwise | 24.0 / 11.9, where its parent commit (583e2100) has 33.3 / 13.5 |
| and only chatters whose uplink is about as fast as a downlink | 23.7 / 12.0 |
| **as shipped: and one such helper**; two, and a margin of 12 s | 24.1 / 11.8; 25.5 / 11.9 |

A busy donor's help costs what it gives: the share of uplink that went to donors rose from 2.5 to 5.6%. A chatter's costs nothing, since it only changes the order of its own downloads.
Many helpers are worse than none, probably because all borrow the front's urgency and compete with it at its few holders.

A liar gains little by outbidding. A busy chatter fetches only what it was going to fetch, the liar's network is charged as the sponsor, and such a slice cannot put off the chat's own deadline.

With slow helpers allowed, drawn swarms 214 and 217 lost 6% of p99 and 4% of the mean over five seeds each. Ruling them out takes that to 4% and 2%; idle uplinks first, by itself, gives 2% and 1%.
Asking for twice the going rate did not mend it.

## Elsewhere

Sums of p99 / mean, against 583e2100. These runs had four helpers, and those marked * were before slow helpers were ruled out.

| swarms | before | after |
|---|---|---|
| `walled-in`, seeds 101 to 103 * | 75.5 / 15.9 | 69.2 / 14.2 |
| `home-links`, the same * | 223.8 / 98.7 | 209.5 / 90.9 |
| `cold-tail`, the same * | 19.3 / 9.4 | 19.8 / 9.5 |
| `lone-reply`, the same * | 159.8 | 158.8 |
| flat launches 404, 406, 410 and 414 * | 264.5 / 115.3 | 257.0 / 112.0 |
| drawn swarms 201 to 224 | 1,308.6 / 517.5 | 1,310.0 / 514.6 |
| `launch-small`, seed 101, to 130 s, `--exaggerate 0.2`; with two helpers and a margin of 12 s | 41.7 / 15.6 | 36.2 / 15.3 |

## The whole swarm

The fifth misled us about the number of helpers. It keeps the whole seed, and the whole swarm has five times as many chats at the front, each with helpers of its own.
Both tables are of `launch-night`, seed 101. A full run has 8,000 turns, so its p99 is the 80th worst.

| to 240 s | worst | 18th | 40th | 80th | mean | efficiency, % |
|---|--:|--:|--:|--:|--:|--:|
| 9144a3cb | 43.5 | 32.7 | 30.6 | 30.2 | 15.4 | 82 |
| idle uplinks first, and free dials to idle peers | 46.8 | 37.6 | 30.1 | 23.0 | 12.6 | 86 |
| on 583e2100: idle uplinks first, four helpers, and idle slow helpers ranked first | 63.8 | 52.1 | 42.4 | 26.6 | 14.5 | 84 |

| to 70 s | worst | p99 / mean |
|---|--:|---|
| 583e2100 | 23 | 20.9 / 6.2 |
| idle uplinks first, by itself; outbidding with four helpers, by itself | 23; 23 | 20.9 / 4.8; 21.3 / 6.3 |
| both, with four helpers | 30 | 27.7 / 5.2 |
| both, with two helpers and a margin of 12 s | 23 | 20.3 / 4.8 |
| **both, with one helper** | 23 | 19.6 / 4.8 |

To 240 s, the shipped setting gives 30.7 / 13.2, and 37.1 / 13.4 with `OutbidS=1000`, which turns outbidding off.

## What gained nothing

Unless a row says otherwise, it is on the fifth with idle uplinks first, to be set against 44.9 / 12.1.

| trial | result |
|---|---|
| Peers that a tracker calls idle are dialled outside the ration. | 44.9 / 12.1 |
| A chat that outbids dials and looks up outside the ration. | 44.6 / 12.2. With outbidding, on two seeds, 47.0 in sum against 46.4. |
| The curb on liars is off. We had guessed that it held the front back. | 42.4 / 12.0 |
| `SpreaderS` of 3; of 14; `ScarceS` of 6 | 50.1 / 12.3; 42.0 / 12.0; 44.3 / 12.0 |
| The rarest slice is picked from the whole model, and not from the next 128. | 44.3 / 11.9 |
| Only chats with slow uplinks take from idle sources first. | 41.4 / 12.4 |
| Batches of 0.03 s, and no probing | 44.8 / 11.7, for more messages |
| The sender's clock at 100% of the measured rate; and making up 60 ms of lost time | With outbidding, 26.3 / 12.1 against 28.1 / 12.0; 52.8 / 13.8 against 26.0 / 12.1 |
| The clock at 106%, without the two windows, to 220 s | 170 / 33.3, at 60% efficiency. A standing queue shares the link equally, and urgency stops counting. |
| The clock at 97%, with three times the probing, to 220 s | 41.4 / 14.9 against 40.6 / 14.9 |
| Busy sources get half the window while the downlink is full, instead of two windows. | `launch-small`, seed 101, to 130 s: 23.6 / 9.7 against 20.3 / 9.3 |
| Symmetric chats claim 40 s more, and cone chats 15. | Four flat launches: the worst symmetric turns fell from 420 to 321 in sum, and the worst dialable ones rose from 322 to 367. The worst of all went from 452 to 431. |
| Idle slow neighbours rank above busy fast ones as helpers. | With outbidding, 23.3 / 12.1 against 23.0 / 12.0 |

## What is left

- **Fast uplinks wait 4 to 5% of the time for their own clock** in the whole `launch-night`, which is the largest loss there. Opening the clock is ruinous, as the table shows. It needs a signal that the link has really run dry,
  which the governor has and the scheduler is not told.
- **Slow uplinks still idle a fifth of the time** in the whole swarm, against a tenth in the fifth of it. We did not find out why. A full mesh drops the neighbour with the least traffic, which is always a slow one, so we would look there first.
- **Extra copies' guaranteed share** of 1% in place of 3 gave 32.4 / 13.5 against 40.6 / 14.9, to 220 s. That was before first copies were placed anew, and the same number protects chats from liars, so we left it. It deserves a setting of its own and another trial.
- **Dialable chats should prefer symmetric uplinks to cone ones** even when both are busy. Two levels of load cannot say that. A going rate that each uplink announces could, and would also tell a tracker whom to introduce.
- In small flat launches the peak is a small part of the wait. Chats were 7 to 30 s late on average during it, and the worst ended 80 to 145 s late.
