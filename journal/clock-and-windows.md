# Why `walled-in` got slower, and what loss still costs

**Decision.** The receiver's window allows for lost packets, a relay drops a slice that nobody has asked for in 1.5 s, and the sender's clock runs just below its measured rate.
The sender's window and clock no longer stand: [one upload window](one-upload-window.md) replaced them. [A later page](fewer-rules.md) measures again what each rule is worth.

**Problem.** [The last changes](following-the-bytes.md) had made `walled-in` 4 to 8 s slower, and we knew only half of the reason. And packet loss added a quarter to p99 excess on drawn swarms, although the transport loses little speed to it.

Figures are simulated. `walled-in` is at full size, and its figure is the mean margin over seeds 1 to 3. Ratios are p99 ratios on the *small set* of 105 drawn swarms, which is 1.68 without loss and 2.10 with it.
Changes that do nothing came out at about +0.02 there, so that baseline was a lucky one. Every trial is behind a switch in 362b349.

## `walled-in`

The slow chats are behind symmetric NAT, and the simulation put most of their wait down to "unasked": a holder had uplink to spare, and was not asked. That sent us to the receiver's window, which was a wrong guess.
Sorting the dialable uplinks' bytes by receiver showed that nine tenths already went to those chats. The uplinks ran at 75 to 90%, and believed themselves full.

Their gauges read 410 to 460 Mbit/s of 500, and the sender's clock ran at 90% of the gauge. We had chosen that share on drawn swarms, where most uplinks are slow and a gauge errs upward. We take its error to be about a chunk, not a share.

| trial | `walled-in`, s | ratio |
|---|---|---|
| as it was | 15.5 | |
| the scheduler of 5f10466; that of 0a5bde7, before asks were rounded to batches | 9.8; 11.9 | |
| the clock at the full gauge | 13.8 | +0.07 |
| **the clock 1.5 chunks a second below the gauge** | 14.5 | 0.00 |
| the clock at 115% while any receipt has lately been prompt | 25 to 51 | |
| batches of 0.03 s, for 15% more messages | 12.4 | |
| volunteers do not favour fast askers; idle helpers do not claim more lateness | 15.1; 14.9 | 0.00; +0.02 |
| an ask counts against the receiver's window only as far as its source is likely to deliver | 16 to 26 | +0.01 |
| a longer receiver's window for busy sources; a shorter one for all | 19 to 21; 24 | |
| every source waits for the same room in that window; none waits | 16.0; 19.4 | +0.03 |

So the loss has three parts: the rounding to batches, the clock, and favour to fast askers. We have won back only part of it. Shorter batches would win more, but `launch-night` has no CPU for their messages.

## Loss

We switched off each effect of [the calibrated links](calibrated-links.md) in turn.

| without | ratio, with loss |
|---|---|
| the wait for a lost packet to be sent again | −0.24 |
| a connection's ramp | −0.04 |
| error in measuring the uplink | −0.05 |

At 0.5% loss, three chunks in five lose a packet, and many of those come a round trip late. That is paid at the end of every layer, and the receiver's window did not allow for it.
A window of two round trips and 0.19 s, in place of one and 0.25 s, gives −0.04 with loss and 0.00 without. A longer window at the sender (+0.03) or at each source (+0.02) did not help, nor did later hedging (+0.01).

The rest needs **forward error correction**: a few parity packets at the end of each batch, so that a loss costs no round trip. A QUIC stream cannot use them, so chunks would have to travel as datagrams. It is the largest gain that we know of, and it is not built.

## A relay that slept

In swarm 53 with loss, a gigabit relay with a full disk fetched nothing for three seconds in five. Its 128 MiB of memory held eight slices, and each stayed for up to 10 s because a wish for it had not yet lapsed.
A slice now makes way after 1.5 s unasked, wished for or not, which is one rule less. Trials of 1 to 3 s took that swarm's margin from 102 s to between 90 and 102. Eight times the memory gives 68 s there, but nothing on the small set.

## Together

| paired, on 161 drawn swarms with other random choices | p99 ratio | mean ratio |
|---|---|---|
| before | 1.689 | 1.546 |
| **the clock, the window and the relay** (cc8566f) | −0.039 ± 0.019 | −0.010 ± 0.014 |
| and no bonus for a first copy | −0.021 ± 0.022 | +0.004 ± 0.015 |
| and no favours at volunteers either | +0.004 ± 0.024 | +0.017 ± 0.016 |

We had already written the code without those two favours, since neither showed on the small set. The larger set brought them back.
The gain is small, and [the lab did not confirm it](archive/second-round-bars.md#the-scheduler).

## What each mechanism is worth now

This repeats the doubtful rows of [the earlier table](scheduler-design.md#each-mechanism-switched-off), on the small set at 7d070c5, with 95% intervals. Remember the lucky baseline. No turn failed.

| without | setting | p99 ratio | mean ratio |
|---|---|---|---|
| spreading | `SpreadWishes=90` | +0.07 ± 0.05 | +0.07 ± 0.05 |
| favour to fast askers | `SpreaderS=0` | +0.05 ± 0.06 | +0.11 ± 0.04 |
| idle helpers' claim to lateness | a switch | +0.02 ± 0.06 | +0.07 ± 0.06 |
| relaying for slow supply | `RelayS=1000` | +0.03 ± 0.04 | +0.01 ± 0.02 |
| looking up likely slices | `Scouts=0` | +0.02 ± 0.04 | +0.01 ± 0.02 |
| the doubled window at the start | `StartGain=1` | +0.02 ± 0.03 | +0.01 ± 0.01 |
| sparing the seed | `SeedFactor=1000` | +0.02 ± 0.03 | +0.00 ± 0.01 |
| sending by the clock | `PacedWindows=1` | +0.01 ± 0.03 | +0.00 ± 0.01 |
| favour to scarce chunks | `ScarceS=0` | +0.00 ± 0.03 | +0.01 ± 0.01 |
| and to first copies | `FirstCopyS=0` | −0.00 ± 0.03 | +0.01 ± 0.01 |
| lateness carried into the next turn | `CarriedShare=0` | −0.03 ± 0.02 | +0.02 ± 0.01 |

We nearly removed `Scouts`, which gains nothing here. But nothing else makes a node dial while it has no chat, so a model that has just been chosen would not be prefetched. The simulation does not cover that.
`SeedFactor` stays for the seed's share of the bytes, which this table does not show, and `CarriedShare` for short turns.

## Other trials

In swarm 461, two fifths of the seed's repeats were of slices whose only other holder had been a chatter who left. So we tried to have donors rescue such slices.

| idea | ratio |
|---|---|
| A slice that only chatters have is copied as a repair | +0.06 |
| Donors take six extra copies at a time, not two | +0.01 |
| The favour to scarce chunks grows with the crowd's lateness | +0.03 |
| Prefetch slices that only a quarter of chats use | +0.01 |
| Doubt the first few chats' counts more | +0.07 |

On 100 swarms that we had never looked at, 401 to 500, the ratios before these changes were 1.63 and 1.68. That is like the swarms that we had studied, so 101 to 124, at 1.95, seem to be a hard draw.

**The slow repairs.** Swarm 300 has ten donors of up to 76 GB, and its repair moves about 4 GB over slow uplinks. In swarm 11 the last slices are of a new model, and wait until the chats have finished with the seed.
We think that the tracker had never counted three copies of them, and so treats them as the model's first spread, which goes behind chats.
