# Following the bytes in the slowest swarms

**Decision.** We sorted every simulated byte by who sent it and why, and fixed the five faults that this showed in the slowest swarms.
The scheduler that resulted is still in use, but [its upload window has been replaced](one-upload-window.md) and [some of its small rules removed](fewer-rules.md).

**Problem.** [The new scheduler](scheduler-design.md) had reached a plateau: over 200 drawn swarms its p99 ratio was 1.79, and no setting moved that by more than its noise.
The causes that a sweep prints say what a chat waited for. They do not say what the uplinks were doing instead.

**Method.** We had the simulation sort every byte by who sent it (role, speed and NAT), how many chats needed its slice, and why its receiver had asked. Then we read that table for the 40 worst swarms.
It is `lab/sim/debug.go` in 512ccda, which also has every trial below behind a switch. Figures are simulated, on drawn swarms 1 to 100 and 201 to 300.
The *small set* is the 105 cheapest of them, and its noise is about 0.03.

## What the table showed

These were faults, and not matters of tuning. Each hit a few swarms very hard, so an average over all swarms had hidden it.

| swarm | what we saw | cause | mended by | p99 excess, s |
|---|---|---|---|---|
| 206 | Two gigabit servers sent nothing after the first minute, while holding slices that 19 chats wished for. | A slice passed on from memory never becomes whole, and nobody said when it was dropped. After 256 of them a neighbour's view was full, and it ignored all later news. | News names the slices that were given up. | 296 to 172 |
| 264 | Half of a saturated seed went to repeats of slices that one chat needed. | A chat that was queueing at the seed took itself for stalled, and asked for relays. Each of them joined the same queue. | No relay for a chat that the seed has called busy, and a relay does not ask the seed. | 311 to 122 |
| 10 | Every slow uplink was full, and two fibre chatters sent 50 of their 1,200 Mbit/s. | Serving the latest first keeps all chats in step, so the fast ones had nothing that the others lacked. | A node whose uplink idles claims its neighbours' lateness, and a little more. | 256 to 186 |
| 1 | Guesses took half of an 80 Mbit/s downlink from the chat that was waiting on it. | They got what the chat left unused, so each one made room for the next. | They may only fill the round trip before the next answer. | 97 to 55 |
| 53 | A relay fetched three times what it passed on. | It fetched whole slices, of which the chat had most. | It skips the chunks that the chat has. | 78 to 63 |

Two rules became one. The seed had favoured chunks with under two copies, and fast askers. But two copies on slow uplinks are worth less than one on fibre, and the front of a crowd waited ten seconds for such chunks.
Now every ask says how much uplink its slice has elsewhere, and every uploader weighs its own and the asker's against that.

The sender's clock ran at the measured capacity, which is a few percent too high, so a queue of two windows stood in the link. At 85 to 90% of it the small set gained 0.045.

A short turn's lateness had been multiplied by 1.5. That cost p99 1 to 2%, and gave second turns only 1%. A turn now starts with a share of the lateness that the last one ended with:

| share carried | p99 ratio | mean ratio | second turns' median excess, s |
|---|---|---|---|
| 0 | 1.85 | 1.75 | 13.0 |
| **0.4** | 1.88 | 1.72 | 11.4 |
| 0.8 | 1.94 | 1.68 | 8.6 |

That is on the small set with packet loss in every other swarm.

## Fewer messages

A chunk cost the lab's machine a third more than with the old scheduler. Counting showed why: the average message carried 1.75 chunks, although most bytes came from uplinks that could send eight.
Room in the receiver's window comes free a chunk at a time, and was handed out so. TCP knows this as the silly window syndrome.

| a source's share of the room | messages for each MB | p99 excess on three reduced named scenarios |
|---|---|---|
| whatever is free | 4.1 | |
| at least a batch (d4766b4) | 3.0 | +3.5%, and 3 s more on `walled-in` |
| **a batch once half of one is free, or at once if the source is idle** | 3.2 | +0.8% |
| a batch once three quarters of one are free | 3.4 | +3.9% |

In the lab, trackers carried 0.35% of `launch-small`. We think that chats which were only waiting their turn took ten seconds without a chunk for a dead end. They now hold out for 25 s if a neighbour has the slice.
On drawn swarms that halved the trackers' share.

## What did not help

Changes are in the small set's p99 ratio, unless they say otherwise.

| idea | result |
|---|---|
| Pace the uplink by a controller on the queue's delay, in place of the window | −0.03 at its best gains, but 6% worse on `launch-small`, and no better with loss. With a slightly lower target it never finds the link's speed: +0.27. |
| The same, told the true uplink; and the true downlink too | −0.07; −0.10. That is all that perfect measuring could win. |
| A moment of high priority every 30 s, to measure the downlink | −0.02, and nothing in 1,009 paired runs. Yet the error is real: chats that all claimed 107 s were 97 to 158 s late. |
| Assume a faster downlink until it has been full for seconds | 0.00 |
| At dialable uplinks, favour chats behind symmetric NAT | +0.01 |
| Keep background copies out of a busy sender's window | +0.15 on twelve saturated swarms. Those copies are what brings donors in. |
| Move late chunks less eagerly to busy sources | Duplicates fall from 16% to 10% there, and the ratio rises by 0.06 to 0.3. A lone miss's latency matters more than the waste. |
| Size the receiver's window by the trips that chunks really take | +0.02 to +0.07 with loss |
| Do not count asks that wait at a silent source; or take them back | −0.03 and 0.00, but 4% and 2% worse on named scenarios |
| Favour chats that are further on; or those that are less far | +0.02; 0.00 |
| Doubt lateness beyond the crowd's (100a42a) | Liars cost the others 12 s, not 15, and honest swarms lose 0.05. |

Two more rounds of [many settings at once](scheduler-design.md#many-settings-at-once), with 1,009 and 1,222 pairs of runs, found nothing worth over 3%. The sender's window pulls both ways:
a longer one gains 2 to 9% with loss and on `launch-small`, and loses 3% elsewhere.

## Where that leaves it

| simulated | before (5f10466) | after (f4004fb) | bar |
|---|---|---|---|
| The 200 swarms that we studied: p99 ratio, mean ratio | 1.79, 1.68 | 1.61, 1.52 | |
| Swarms 101 to 124, which we did not | 2.10, 1.92 | 1.95, 1.84 | 1.3, 1.4 |
| The same with loss: p99 ratio | 2.64 | 2.58 | 1.6 |
| Seconds that liars add to the others' p99, on a quarter of `launch-small` | 11 to 19 | 14 (2 to 32, on six seeds) | 10 |

So the gain is real on unseen swarms, but smaller. [The benchmarks](../docs/benchmarks.md) have the lab's figures.
We also noticed that a repair takes 200 s in swarms 11 and 300, with either scheduler. [The next page](clock-and-windows.md#other-trials) says why.

In the lab, the drawn swarms went from 2.24 to 2.06, and from 2.67 to 2.44 with loss. On kernel links `true-size` went from 78 to 75 s. `launch-small` did not move. Run alternately on a quiet machine, its p99 excess was:

| seed | 101 | 102 | 103 | CPU for a chunk, µs |
|---|---|---|---|---|
| a123d0f | 30.5 | 28.7 | 34.6 | 413, 370, 417 |
| f4004fb | 27.1 | 29.6 | 38.6 | 420, 414, 436 |

**`walled-in` got worse.** Its margins in the lab went from 5.8 and 8.7 s to 12.1 and 17.2 s. We had tried it only at a quarter of its size, where it lost a second. At full size the simulation agrees with the lab: 5.8 to 10.0 s over four seeds.
The slow chats are behind symmetric NAT, and queue at the few dialable uplinks. `SpreaderS=0` wins back 2.3 s, so part of the cause is that fast peers go ahead of them there. [The rest](clock-and-windows.md) was found later.
Counting only dialable askers as spreaders won 0.5 s, and a larger mesh, a larger stake and more eager hedging won nothing.

**`launch-night` was void three times**, on a virtual machine of 32 cores.

| run | what happened |
|---|---|
| on one disk | Lag passed 50 ms at 390 s, and stood at 66 ms when we stopped at 533 s, with 3,781 turns done and none failed. A fifth of the CPU was idle, and 900 threads waited for a disk that did 10,000 writes a second. |
| half of the disks in memory | The host took up to 27% of the CPU. The trackers lost their peers and could not get them back, and 698 turns had failed by 600 s. The lab now gives seeds and trackers a higher priority. |
| the same, with that priority | Lag was 47 ms at 512 s, at 120,000 chunks a second, with 3,576 turns done and none failed. Then the host took 30 to 50% of the CPU, lag rose to 5 s, and 21 turns had failed when we stopped. |

The rest of the gap on drawn swarms is not in the order of service. Told both links' true speeds, the scheduler's ratio on the small set was:

| | the model is spread | it is new |
|---|---|---|
| no donor is killed | 1.33 | 1.52 |
| the busiest donors are killed, which the ideal ignores | 1.95 | 1.73 |

With a new model the ideal knows a whole turn's needs when it begins, and never has the seed send a chunk twice. A real chat learns its needs one layer at a time.
What we would try next is for the seed to hand every first copy to a fast dialable peer with room for it. Our earlier trial of that had the first fault above in it.
