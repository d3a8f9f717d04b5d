# What a chunk costs the lab's machine

**Decision.** To fit thousands of nodes on one machine, we made wake-ups and handshakes cheaper, and used fewer threads. This stands.
The figures are of the first scheduler, and the largest swarms now need [a slower clock](slower-clock.md) too.

## The problem

`launch-night` peaks near 100,000 chunks a second, so on 32 cores a chunk may cost about 250 µs in all. At the baseline, `launch-small` took about 1,000 µs a chunk,
with 15 to 20 MB and 8 threads a node. Eight threads for each of 4,604 nodes is more than Linux's default `pid_max` allows.

All figures here are from a 32-core AMD EPYC virtual machine that was also doing other work. Where two variants are compared, they ran at the same time or in turn.

## Where it went

We ran an eighth of `launch-night`'s volunteers, arriving within a minute (579 nodes, 90 s), counted every frame, and sampled the whole machine with `perf record -a -g`.
Go's own profiler had missed a third of a node's time, and cannot see the runtime's monitor thread at all.

| | baseline's scheduler | second scheduler (9841bf7), with timer slack |
|---|---|---|
| connections made | 165,000 | 110,000 |
| writes, the start phase included | 6.4 million | 4.6 million |
| weights to chatters by 80 s | 352 GB (machine overloaded) | 464 GB |
| TLS handshakes, share of CPU | 22% | 13% |
| Go's monitor thread | 11% | 8% |
| socket writes | 9% | 9% |
| the exchange's policy | 10% | 8% |
| hashing | too small to list | 0.5% |

We had expected hashing and disks to matter. They do not: a chunk's cost is that of the messages and wake-ups around it, each in a process whose caches have gone cold.

## Timer slack

While a Go process is busy, its monitor thread sleeps 20 µs at a time. A thread's timer slack is inherited, so the lab can stretch those sleeps without touching the product.
Four variants at once, 96 nodes each, in seconds of CPU:

| | a chatter | a donor | lag |
|---|---|---|---|
| the default, 50 µs | 1.75 | 4.19 | 20 ms |
| **1 ms** (e2a8097) | 1.50 | 2.36 | 14 ms |
| 4 ms | 1.38 | 2.78 | 26 ms |
| 1 ms, and `SCHED_BATCH` | 1.42 | 2.81 | 30 ms |

That is one run, and the last three cost about the same. 1 ms won as the least distortion. It can only make a node later.

## Handshakes

libp2p's TLS handshake makes a post-quantum key exchange, and signs with a throw-away P-256 key that the node's Ed25519 key has certified. On TCP we now put the Ed25519 key
itself in the certificate and use X25519 alone (1527829; its parent has the old way). A connection, both ends together, fell from 1.54 ms to 0.83 ms (best of seven, in turn;
`go test -run - -bench Cost/tcp/connection -cpu 1 ./internal/network`). The price is that recorded traffic is not safe from a future quantum computer. It shows which public slices a peer fetched.

## Threads

To catch any signal, a Go process starts up to three more threads. Nodes now take their orders over the socket that carries their notes (2b31023), and `leave` calls what
the product calls on SIGTERM. In `mishaps` that took a volunteer from 7.1 threads to 5.2.

## The census

The census lists every donor's folder that has changed. It sorted and parsed the names, at 3.2 ms for a thousand files, and while a repair was timed it rested for only 100 ms between sweeps.
For `launch-night`'s 600 donors that works out at about 3 cores of 32. It now looks the names up in a table, at 0.9 ms (`go test -run - -bench Look ./lab/census`),
and rests for twice as long as a sweep took, or seven times when no repair is open. By the same arithmetic sweeps come more often than before, on 0.5 to 1.3 cores.

## What did not help

**More slack for Go's monitor thread alone**, which is still 9% of the CPU. Three swarms of 140 nodes ran at once on 8 cores. With 1, 5 and 20 ms of slack for that thread
a chunk cost 347, 331 and 317 µs, and the lag was 66, 66 and 72 ms. The monitor is what frees a node's one processor from a slow `fsync`, so the saving is paid for in lag, and lag is what voids a run.

In the scheduler's simulator, on `launch-small` with seeds 1 and 2, and with dials rationed as in the second row for the last two:

| | writes for each 256 KiB | dials | p99 excess, s |
|---|---|---|---|
| as it was | 1.20, 1.11 | 60,000, 51,000 | 40.9, 37.4 |
| one dial a second, once a node in bulk has 40 neighbours | 1.16, 1.10 | 48,000, 46,000 | 41.0, 37.0 |
| chunks of 512 KiB | 1.05, 1.00 | 52,000, 49,000 | 42.1, 36.8 |
| chunks of 1 MiB | 0.93, 0.93 | 57,000, 55,000 | 51.0, 46.6 |

We guessed that four times the chunk would mean a quarter of the messages. But the scheduler sizes its batches by time, and a slow uplink sends little in that time whatever a chunk is.
Gossiping half as often changed nothing either, since most news rides on other messages.

## Where that leaves it

With the second scheduler and timer slack, `launch-small` cost 545 µs a chunk. That is twice the budget, and the profile is flat: no one part is over a seventh of it.

The first run of the whole of `launch-night` did better, since a busier node takes more messages in one wake-up. Its lag stayed under 50 ms up to about 75,000 chunks a second,
with 1,800 nodes up. The machine was full at about 90,000, or 350 µs a chunk, with 6.3 threads a node. Demand was still rising, so the run was void, and was stopped at 360 s.

Then calls went through one tracker, QUIC got the cheap handshake too ([both](archive/tracker-size.md#what-we-changed)), and [longer windows](archive/lending.md) made for fewer messages. Together they brought a chunk to 206 to 226 µs,
and the whole of `launch-night` now peaks at about 120,000 chunks a second with under 35 ms of lag. We did not measure the three apart.

## A fifth less for a chunk: missed

We set out to make a chunk in `launch-small` a fifth cheaper than at 55b2be3. **It costs 3% less** after [a second search](#a-second-search), and cost 4 to 11% more before that. The savings below were spent on a scheduler that sends smaller batches, and has a lower p99 excess.
These ran alternately on three virtual machines of 8 cores, whose speed drifts by about a tenth between runs.

| seed | µs for a chunk at 55b2be3 | at bcdcc5f | p99 excess at 55b2be3, s | at bcdcc5f |
|---|--:|--:|--:|--:|
| 41 | 277 | 308 | 26.1 | 23.7 |
| 42 | 334 | 348 | 28.3 | 27.5 |
| 43 | 314 | 326 | 23.3 | 20.3 |

Three earlier pairs, before the endgame and before or with the last saving, gave 6% more, 15% more and 4% less. [One batch at a time](one-upload-window.md) sends 45% more batches than 55b2be3 did.
Before our savings, it cost 17% more than 55b2be3.

To see small changes through that drift, we ran variants at the same time on one machine, each with a quarter to a third of the swarm. Two such runs agree to about 2%.

| change, by itself | CPU saved | what it costs | |
|---|--:|---|---|
| TCP's reads and writes, and reads from the page cache, do not wake the runtime's monitor (3649da2) | 6% | | kept |
| receipts ride on asks (4b03424); nine in ten bare receipts go | about 3% | | kept |
| the alarm is put off when its work is done, and news waits a little for another event (bcdcc5f) | 3 to 4% | nothing in the simulation | kept |
| fewer allocations in the sockets and the codec (4eda6a3) | 2% | code | removed |
| a pool of writing goroutines (4eda6a3) | 1% | code | removed |
| 10 ms of timer slack for the monitor thread (4eda6a3) | 3 to 5% | It changes only the lab, and lets a slow `fsync` hold a node up. | removed |

The receipts' figure is what remains of the 9% that they and the first row saved together. The profile is flat, and a chunk's cost is that of its 1.3 messages, each handled with cold caches.
The cheapest message costs about 120 µs, so one batch and one ask for every 1.8 chunks set a floor of about 130 µs. Only fewer messages can gain much, and every way to that costs time.
These are from the simulation of `launch-small`, with four to six seeds.

| | messages other than chunks | p99 excess | mean excess |
|---|--:|--:|--:|
| half as much news | −8% | +0.7% | +1.5% |
| batches twice as long | −5% | +1.4% | +1.2% |
| 0.35 dials a second in place of 0.6 | −10% | +1.6% | +2.0% |
| asking for two batches at a time | −10% | +2.3% | +3.8% |
| the first three together | −21% | +3.3% | +3.0% |

In the lab, on a third of the swarm, those three together took 265 µs beside 322 at 55b2be3 and 307 without them. That is still not quite a fifth, and p99 excess matters more, so we did not take them.
A node that needs the CPU [makes such savings by itself](late-work.md), and then takes 223 to 246 µs.

### A second search

We sampled the whole machine again, and counted a node's wake-ups by their cause. A chunk takes 0.95 writes and about 1.4 wake-ups: 0.9 for a message that arrives or has left,
0.2 for a UDP packet and 0.2 for the scheduler's alarm. The counts are from a run that lost most of its chatters, so they are rough.

| share of the nodes' CPU | |
|---|--:|
| going to sleep and waking up, in Go's scheduler and in `epoll` | 17% |
| the scheduler's policy | 12% |
| TCP and TLS, for messages | 11% |
| the UDP socket: QUIC, and sessions with trackers | 9% |
| Go's monitor thread | 9% |
| allocating and collecting memory, which the other rows include in part | 9% |
| the store | 8% |
| dials and handshakes over TCP | 5% |

These ran three or four at a time on a virtual machine of 8 cores, each with a quarter to three tenths of the swarm. The first figures of the first three rows are from a round whose lag made it void.

| change, by itself | CPU saved | what it costs | |
|---|--:|---|---|
| the upload clock admits a batch up to 10 ms early if the node is awake anyway (921bca79); its alarm was four fifths of all alarms | 3% | nothing: see below | kept |
| idle writing goroutines are kept, and a write seldom moves its deadline (3dd8cea4) | 1%, 1% | 40 lines | kept |
| frames are decoded in the read buffer, and TCP's calls allocate nothing, much as in 4eda6a3 | 0%, −1% | code | not taken |
| the swarm's counts are polled less often unless more slices become likely (e9dd0d60; a draft was timed) | 3% | 0.01 of the p99 ratio | removed |
| the store writes with raw system calls, which do not wake the monitor thread | 3% | A slow disk would stop the whole node. ext4 has no write that promises not to wait. | not taken |
| a build that is guided by a profile | −2% | | not taken |

The p99 ratio of 29 simulated small swarms, over five or six values of `--luck`, was 1.492 before, 1.496 with the early clock, and 1.506 with the slower poll too. One run varies by 0.01.
On eight seeds of `launch-small` the early clock moved it from 2.247 to 2.239.

*A wrong guess:* that allocations, at 7% of the profile, would give half of that back. We infer that the time is that of touching cold memory, which whatever takes their place must touch too.

Then 55b2be3 and 5ed0f77a ran at the same time on that machine, each with `--fraction 0.45`, and the new one with `--no-profile`. No run was void.

| seed | µs for a chunk at 55b2be3 | at 5ed0f77a | p99 excess at 55b2be3, s | at 5ed0f77a |
|---|--:|--:|--:|--:|
| 41 | 318 | 309 | 28.1 | 27.3 |
| 42 | 364 | 352 | 25.1 | 24.2 |
| 43 | 339 | 331 | 20.9 | 19.4 |

So the bar is still missed. We found no more than 4% that is free, and the rest would have to be bought with p99 excess.
