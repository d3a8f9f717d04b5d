# A scheduler of two principles

**Decision.** The scheduler follows two principles in place of many rules: the earliest deadline goes first, and supply follows demand. This stands.
[Five later changes](large-swarms.md) made it fast in large swarms too.

**Problem.** The scheduler of a123d0f had 174 constants and one type of 163 methods. It was quick on the scenarios that it grew up on. On swarms drawn at random its
p99 excess was twice a perfect swarm's, and each rule had been added for one case. So we wrote it again, and kept only what a sweep could show to matter.

Unless they say otherwise, figures here are simulated (`kestrel-lab sweep`). A *ratio* is the sum of p99 excesses over the sum of the better ideal's. The *small set* is 70 of the
cheapest drawn swarms among numbers 1 to 100 and 201 to 400. Its noise is about 0.04, and the old scheduler's ratio on it is 2.07. Numbers 101 to 124 were not used for any choice.

[Following the bytes](following-the-bytes.md) carries the story on, and changed some of the rules and settings below.

## The design

**The earliest deadline goes first, at both ends.** A chat's deadline is when its own downlink would have brought what it has so far. It tells its sources how far past that it is.
An uploader lets only enough into the network to fill its link, and serves the latest chat first, within [fair shares](fair-shares.md).
A downloader gives each source the most urgent chunks that it can deliver in time, and moves those that turn out late.

**Supply follows demand.** A chat that cannot fill its downlink tells its six most idle neighbours what it wishes for. A neighbour fetches a slice that three wish for, or that one cannot reach,
and serves it as it comes. If its disk is full it keeps the slice in memory. This one mechanism replaced the trackers' rush, lending, tapping and the relay package.

A seed adds one thing: it super-seeds. It favours chunks that it has sent least and askers with fast uplinks, and refers others to them. There is no pioneer any more.
The chat at the front of a new model asks for chunks that have never been sent, and it is the latest, so it goes first anyway.

## How it got there

| step | small set |
|---|---|
| The first draft: both principles, and a floor of 30% of an equal share for each network | 2.08 (on a similar set of 60) |
| A floor of 3% | 1.95 (the same 60) |
| Helpers may use memory; one relay for a slice instead of eight | 2.06 |
| Guesses scaled by the chat's own length; a cap on flights sent by the clock (43be061 is about this) | 1.92 |
| First copies by lateness, and not by uplink; guesses get only the idle part of a downlink | 1.83 |
| Scarcity as a bonus in seconds, and not as a tier; short batches; a longer window at senders and a shorter one at receivers; a narrower curb on heavy networks (3e1a2ec) | **1.72** |

The mean ratio went from 1.92 to 1.57. Each step came from reading the state of every node in the worst swarms. Trying one setting at a time taught us almost nothing, since most changed the ratio by less than its noise.

## Many settings at once

So we gave 39 settings two values each, and ran 298 drawn swarms 3,104 times with random mixtures, each beside its opposite. A regression then gives every setting's effect from all the runs.
Four named scenarios had 145 to 2,038 runs each, on one seed and some at half size. The table has the change in the logarithm of p99 excess plus 15 s, in percent. Standard errors are 0.6 on drawn swarms and 0.3 to 1.6 elsewhere.
An empty cell was not among that scenario's twelve largest. All these switches are in d59e1cd.

| setting | drawn | launch-small | cold-tail | walled-in | true-size | kept |
|---|---|---|---|---|---|---|
| The sender's window, 0.08 to 0.18 s | −0.5 | −11 | −11 | −39 | +3 | 0.18 |
| The receiver's window, 0.3 to 0.5 s | +1.1 | +5 | +10 | +22 | | 0.25, plus the time that asks wait at sources |
| Sending by the clock when slow receivers fill the window | −1.2 | −8 | −5 | −19 | | yes |
| Batches of 0.03 to 0.08 s | +3.3 | +5 | +6 | +8 | | 0.035 |
| The seed favours scarce chunks | −3.3 | −5 | | | −5 | yes |
| and fast uplinks for them | −0.9 | −5 | | | | yes |
| and refers askers at once to a fast peer that has just got them | −1.0 | | | | −3 | yes |
| A doubled window until the uplink has been full | −1.5 | | −3 | −7 | | yes |
| Short turns count up to 3 times as late | +3.2 | | +10 | | +4 | 1.5: it lowers the mean |
| A curb on every heavy network | +3.0 | +10 | | | +16 | [narrowed](fair-shares.md) |
| A pioneer | +0.6 | | | | +3 | no |
| Handing first copies to a fast helper | −0.4 | | | | +13 | no |
| Volunteers also favour scarce chunks | +1.5 | | | | | no |
| A bonus for a helper's asks | +0.9 | +5 | | +4 | +2 | no |
| Awaited slices before likely ones, at the sender | −0.2 | +11 | −4 | +10 | | no |
| Looking up likely slices that no neighbour has | +0.3 | +3 | | | | yes: it gains 0.7 s among sparse donors |
| Half of all asks go to rare slices | −0.1 | | | | | no |
| Fewer guesses on a busy downlink | +0.8 | | +3 | +8 | | no |
| Taking an unproven downlink to be faster | +0.1 | | | | | no |

The first four rows are one finding. A chunk that queues in a receiver's downlink still takes room in its sender's window, so a fast uplink idles. Queues belong in the sender, where they can be ordered.

On the small set, the final design without helpers gives 1.92, without spreading (relays alone) 1.75, and without the seed's favours 1.77.

`donor-exodus` then gave 90 s against the old scheduler's 47. Its 600 donors are idle and each holds a hundredth of the model, so a chat needs ten dials a second, and was allowed 1.5.
Dials to idle holders are no longer rationed; in a crowd there are none. On six reduced swarms of that kind the margin went from 17.8 to 14.6 s, where the old scheduler's is 13.0.

## Each mechanism switched off

This is the change on the small set at 87e5b72, where the ratios are 1.77 and 1.59, with 95% intervals. All rows share one baseline, which looks about 0.025 unlucky.

| without | setting | p99 ratio | mean ratio | failed turns |
|---|---|---|---|---|
| helpers | `Helpers=0` | +0.18 ± 0.15 | +0.18 ± 0.12 | 0 |
| prefetching | `MaxGuesses=0` | +0.14 ± 0.10 | +0.24 ± 0.07 | 0 |
| moving late asks | `HedgeS=1000, LazyHedgeS=1000` | +1.87 ± 1.92 | +1.12 ± 1.02 | 23 |
| a seed's answering "busy" within a second, with referrals | `ReferS=1000` | +2.91 ± 2.28 | +1.16 ± 0.88 | 8 |
| the sender's window | `WindowS=10` | +1.35 ± 0.31 | +1.15 ± 0.31 | 0 |
| spreading | `SpreadWishes=90` | +0.03 ± 0.05 | +0.03 ± 0.03 | 0 |
| the doubled window at the start | `StartGain=1` | +0.01 ± 0.04 | +0.03 ± 0.02 | 0 |
| looking up likely slices | `Scouts=0` | −0.01 ± 0.04 | −0.00 ± 0.02 | 0 |
| the seed's favour to scarce chunks | `ScarceS=0` | −0.02 ± 0.03 | +0.01 ± 0.03 | 0 |
| and to fast uplinks | `SpreaderS=0` | +0.03 ± 0.07 | +0.04 ± 0.06 | 0 |
| the boost for short turns | `ShortTurnBoost=1` | −0.04 ± 0.03 | +0.01 ± 0.02 | 0 |
| sparing the seed | `SeedFactor=1000` | −0.03 ± 0.04 | +0.00 ± 0.02 | 0 |
| relaying for slow supply | `RelayS=1000` | −0.02 ± 0.03 | −0.01 ± 0.02 | 0 |
| sending by the clock | `PacedWindows=1` | −0.07 ± 0.05 | −0.03 ± 0.02 | 0 |
| the curb on heavy networks | `HeavyGapS=100000` | −0.06 ± 0.04 | −0.03 ± 0.02 | 0 |
| each network's floor | `MinShare=0.0001` | −0.03 ± 0.04 | −0.03 ± 0.02 | 0 |

Only the first five clearly matter here. Most of the rest were kept for a named scenario in the table above, or against liars. `SeedFactor` and `RelayS` are in neither table's favour, and are the first to try without.

## What it costs the processor

In the lab, side by side on a busy machine, a cut-down `launch-small` took 569 µs for each chunk against the old scheduler's 439. The old `launch-night` left 32 cores little to spare, so that matters.
Handshakes were a quarter of it, and the rest follows the number of messages. We lengthened batches from 0.035 to 0.06 s, halved the news that rides along, and cut the rationed dials from 1.5 to 0.6 a second.
That is 13% fewer messages. The small set went from 1.74 to 1.75, and the margin of `launch-small` at a quarter of its size from 17.6 to 18.9 s.

## Where the simulation misled us

On that cut-down run the lab gave 51 and 62 s on two seeds, where the old scheduler gave 50 and 54, although the simulation had the new one well ahead. Two things exist only in the lab.
Its donors fill up over unlimited links, and then believed in absurd speeds: each was everyone's best helper, and had no limit to its stake. And its chunks are a thousandth of the usual size, which a donor with no wants did not know.
We had dropped the old rule that measures a link afresh for the first chat, because no sweep could show what it was for. With it back, and the chunk size taken from the model, the same seeds gave 40 and 56 s.

The whole of `launch-small` in the lab gives these p99 excesses, in seconds. **On this scenario, which the old scheduler was tuned on, the new one is no better, and costs a third more CPU for each chunk.**

| seed | 101 | 102 | 103 |
|---|---|---|---|
| a123d0f, alone on a machine | 29.5 | 27.5 | 32.5 |
| 87672ff, which lacks that rule, alternately with it | 35.6 | 45.8 | 61.9 |
| the old scheduler, on a shared machine | 31.4 | 27.5 | 31.2 |
| with the rule (d4dbae3 for 101, else 114cc5a), side by side with it | 27.7 | 27.6 | 40.2 |

## A turn that failed

One of 300 drawn swarms, number 80, had a failed turn, and four with packet loss. Each lacked the last chunks of one slice, which several idle neighbours and the seed had.
A stalled slice may be asked of sources that are resting. A liar refused as busy, and was asked again in the same instant: 3,303 chunks in a minute. No ask was ever old enough to be moved.
Now a source that has just let us down is left alone for three seconds even then, and loses the speed that was only its own word (114cc5a). The small set stayed at 1.77.

## Wrong guesses

- **That first copies should go to fast uplinks, whoever is late.** With a slow seed, chats on slow uplinks then waited two minutes for slices that only they wanted.
- **That handing first copies on would mend a slow seed.** An earlier trial said so, but it had been told the true uplinks. Here it seemed to gain 0.07 on the small set, and then gained nothing over 298 swarms.
- **That knowing the downlink was the key.** Telling each node its true downlink gains about 0.12, and its true uplink 0.08. Three ways of guessing higher while asks wait at their sources gained nothing.
- **That flights to a full receiver should leave the window early.** The order was lost: 2.22 against 2.11 on reduced named scenarios, and 2.53 when they left sooner.
- **That unsure guesses are free at the lowest priority.** They are at the sender. On an 80 Mbit/s downlink they took the gaps between layers and then stood in the way, and cost one chat 117 s.
  A guess is now scaled by how many of the counted slices this chat has really used, which also disarms false counts.
- **That background copying was in the way.** Forbidding it changed the ratio by 0.02.

## What is still slow

| simulated, at 87e5b72 | a123d0f | now | bar |
|---|---|---|---|
| Drawn swarms 1–100 and 201–400: p99 ratio, mean ratio | 2.13, 2.00 | 1.79, 1.69 | |
| Drawn swarms 101–124 | 2.59, 2.17 | 2.03, 1.88 | 1.3, 1.4 |
| The same with loss: p99 ratio | 3.47 | 2.55 | 1.6 |
| A fifth of the chatters lie: seconds added to the others' p99 | 26 to 39 | 11 to 19 | 10 |

At 114cc5a, swarms 101–124 give 2.10 and 1.92, and 2.64 with loss. In the lab they gave 2.24 and 1.95 (f7ec87d), where a123d0f gave 2.63 and 2.15 on 23 of them.
The old scheduler ran in an earlier revision of the simulation. Over the 300 swarms some things got worse: seed repeats went from 2.3 to 2.5, overfetch from 1.05 to 1.11, and the trackers' share from 0.3 to 0.6%.

The bar was a ratio of 1.3, and [the benchmarks](../docs/benchmarks.md) have where we stand. We see three causes in the worst swarms.

1. The ideal lets any uplink serve any byte. A real one must first be sent what it is to serve, out of the same scarce supply. Giving every donor every slice of a model that was published before takes 0.33 off the ratio, and
   [no real placement](placing-by-uplink.md) gets near that.
2. Once its reply begins, a chat on a flat model misses one slice at a time, and waits a round trip and a queue for each. A gigabit helper is of no use for a slice that only one chat wants.
3. The ideal ignores events, and three drawn swarms in ten lose their busiest donors.

We thought through, and did not build, a design in which senders grant credit and chunks are named only when a sender is ready. It would end stuck asks and most hedging, for an extra round trip on each lone miss and more messages.
It is what we would try next, with a helper that fetches a flat model's likely slices in a cycle for all its neighbours.
