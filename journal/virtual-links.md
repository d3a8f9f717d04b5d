# Virtual links

**Decision.** The lab runs the real nodes, QUIC and governor on packets in virtual time. Each node is a process with a clock of its own, and all meet at the end of each window, which is as long as the
shortest path. This replaces [calibrated links](calibrated-links.md), and is the gate for any change to the scheduler or the transport. It stands.

## The problem

On `flat-machines`, kernel links gave a p99 excess of 69 and 91 s for two seeds where calibrated links gave 38 and 43, and the simulation 38 and 48. Neither ran the transport, and the cause lay
between it and the scheduler. So a whole version was tuned on instruments that could not see its largest flaw. Kernel links can, but 35 nodes take 8 quiet cores and 40 GB of disk.

## How well it agrees

These are p99 and mean excess in seconds, for `flat-machines` with the product of 56a64e4b, and one run each. The figures of kernel links are from earlier runs of the whole program on a quiet machine.
We adjusted nothing to fit them.

| seed | kernel links | virtual links | difference |
|--:|--:|--:|--:|
| 171 | 69, 32 | 64.2, 30.3 | −7%, −5% |
| 172 | 91, 39 | 90.9, 36.5 | 0%, −7% |
| 9711 | 81, 37 | 77.8, 36.6 | −4%, −1% |
| 9712 | 93, 35 | 89.2, 33.9 | −4%, −3% |
| 9713 | 112, 48 | 100.8, 45.4 | −10%, −5% |

The delay added to a home's link was 59 to 67 ms at p95, against 61 to 70. In these five, virtual links are a little kinder, as processors and disks that take no time should make them.

They still agree on a later scheduler and transport. At d901340c, `flat-half` with `--fraction 0.5 --seed 301` gave 21.7 and 8.2 s on kernel links, and 22.6 and 8.0 on virtual ones. The added delay was 44 and 42 ms.
The same run on kernel links, while tests shared its cores, gave 114 and 44 s with a lag of 41 ms, and so was not even void.

So a run on kernel links is now void above 12 ms, and flagged above 5. These are 8 chatters and 2 donors with one seed, on a busy host, with fewer cores or beside loops that spin. Virtual links gave a mean excess of 8.3 s.

| lag, ms | 8 | 8 | 10 | 10 | 14 | 16 | 21 |
|---|--:|--:|--:|--:|--:|--:|--:|
| mean excess, s | 13.2 | 15.3 | 11.7 | 13.4 | 17.9 | 32.1 | 45.2 |

Lag is a weak sign: beside nine loops on three cores, e4034fa7 took 31 s with a lag of only 10 ms. Trust a run on kernel links only if its lag is a few milliseconds.

At a4a0ec9d, on fresh seeds of `flat-machines`, both instruments are within the aim of 15%. These kernel links lagged by 1 or 2 ms. Three seeds of one scenario say little of others: [on `stops`](the-slowest-turns.md#on-kernel-links), virtual links were over a third too kind.

| seed | kernel links | virtual links | difference | the simulation's p99 | difference |
|--:|--:|--:|--:|--:|--:|
| 9851 | 41.4, 23.7 | 40.4, 23.0 | −2%, −3% | 40.0 | −3% |
| 9852 | 30.8, 18.5 | 28.8, 17.4 | −6%, −6% | 27.1 | −12% |
| 9853 | 48.4, 25.6 | 47.6, 24.8 | −2%, −3% | 49.2 | +2% |

## One process for each what?

| option | | |
|---|---|---|
| one process, one thread | A trial on Go's `faketime` came within 12% of kernel links. A packet cost 17 µs among 35 nodes and 31 among 403, without hashing, since every step of the clock visited every node. It could not kill or pause a node. | too slow |
| one process, six threads | Slower than one thread: the clock moves only when all of them sleep, thousands of times a second. | failed |
| one process for each core | The plan. Nodes must be dealt out in advance, though their loads change, and a kill would still be pretended. | not built |
| **one process for each node** | Linux balances the cores. Kills, crashes, restarts, profiles and each node's CPU and memory are real, and the runner hardly changes. A node runs a whole window with its own heap in the cache. | **kept** |

The price is a context switch for each busy node in each window. With round trips of 60 ms that is 33 a second, and under 3% of the CPU.

A window may be as long as the two delays of the shortest path, and not just one, because a fixed delay can be put before a first-in, first-out queue without changing any packet's fate.

## What it costs

`flat-machines` takes 12 minutes of CPU, and 3.3 minutes on five cores. For scale we ran `flat-crowd` with half its model (0.69 GB in 5 MB slices) and its arrivals over 400 s: 400 nodes, 680 turns, and 240 GB to chatters.
It took **24.6 minutes on five cores** that other work partly shared, 91 minutes of CPU and 18 GB. No turn was wrong or failed.

We noted each node's CPU time in each window. A window can be no shorter than its busiest node, nor than its work over the cores.

| | that run | `flat-crowd` whole, its first 180 s |
|---|--:|--:|
| the nodes' CPU | 5,271 s | 1,819 s |
| the least on 5 cores | 1,075 s | 373 s |
| measured on 5 cores | 1,460 s | 507 s |
| the least on 32 cores | 300 s | 135 s |
| on 32 cores, if the busiest node always came last | 447 s | 187 s |
| the runner's own work between windows | 7 s | 3 s |

So on 32 cores that run should take 5 to 8 minutes, and the whole `flat-crowd`, if its 800 s or so go at the rate of those from 120 to 180, should take 13 to 19. **Neither has been run on 32 cores.**
We took the seed to be what bounds a window. It is only a third of that bound: in most windows some other node is busier.

A gigabyte to chatters costs 16 s of CPU among 35 nodes, and 23 among 400. Among 400, quic-go has 25% of it, Go's runtime 28%, ciphers and hashes 11%, the product's own code 11%, the kernel 8%, copying 6% and the lab's code 6%.
So the instrument has little left to give: what makes the product cheaper makes it faster too.

| tried | result | |
|---|---|---|
| collecting garbage a quarter as often | 5% less CPU, and 2.3 times the memory | dropped |
| huge pages for the heap | 5% less CPU, which was within the noise | dropped |
| waking all the nodes at once | windows last 1.24 times their least, among 120 nodes | replaced |
| the busiest first, one for each core | 1.28 times: Linux often wakes the next on a busy core | dropped |
| the busiest first, three for every two cores | 1.18 times, measured with seven on five | kept |

### 400 nodes

The whole `flat-crowd` then ran once, at a4a0ec9d with seed 9871. Its 778 s took **66 minutes on five cores,** which other work shared, and 231 minutes of CPU. That is 7 minutes of each of 32 cores, but it has still not run on them, so the aim of 20 minutes is not shown.
None of its 680 turns was wrong or failed. The p99 excess was 22.4 s, against a perfect swarm's 4.3, and the mean 9.4. The slowest 1% lost 14 s in queues and 7 s to last chunks. The added delay was 30 ms at p95.

## The clock

`testing/synctest` cannot serve, since the pacer sleeps under a mutex. `faketime` moves the clock in the deadlock detector, after a poll of the network and a walk of all goroutines.
We hook the scheduler at the place where it has found nothing to run, as Go does for WebAssembly. One goroutine, the driver, parks there, and is woken when the next timer lies beyond its limit.

The monitor thread is not started. So a goroutine in a system call holds the only thread, and time cannot pass while the real disk is slow. Each reading of the clock moves it by 10 ns, so that a loop
which waits for it to move cannot hang.

## Making runs repeat

Runs of one seed differed by up to 5 s of a 22 s p99, for these reasons. We found them in this order.

| cause | cure |
|---|---|
| the runtime's seed for maps and `select`, and `crypto/rand` | both come from the scenario's seed |
| the keys that the runner makes | the same |
| a second thread, which Go starts because the first is locked during `init`, and which has its own generator | the lock is left out |
| the lengths of the output folder's name, and of the environment | nodes get an alias of fixed length, and next to no environment |
| `/proc/stat` and `/proc/meminfo`, which a library reads at the start | a node finds neither |
| the order in which senders had left their packets, although the receiver sorted them | a counting sort by sender comes first |

The last three surprised us, since no decision uses them. The first two of them change what is allocated, and so the addresses by which maps of pointers are ordered, and the moment of each collection.
The third spoiled one long run in four. Another order made the sort recurse to another depth, which grew the stack, which drew from the generator that also orders `select`.
We found it by logging each node's allocations and next random number in every window. Those logs then agreed in seven runs of seven.
For the same reason any change to the program gives another run. Repeats serve to find a bug again. They do not lessen the noise in a comparison.

One cause outlasted that search, and failed the test of repeats 3 times in 21 on one build, while 88 runs on two other builds agreed. The runner wrote the index of the weights as a map, and so in a random order, in which each node then allocated it.
We suspected files' times, inodes and load first, and a log of allocations showed nothing on a build that happened to be insensitive. What settled it was to keep each run's index: 3 of 48 runs differed, and a replay with an index gave that index's result, six times of six. The index is now a list.

A wrong guess: we suspected the disk's free space, since runs that started together agreed. They had only read the same `/proc/stat`.
We also blamed the random name of the scratch folder, and reads that are asked not to wait. Neither was the cause. Both are hidden all the same, since either could be.

The search also showed that a node behind a virtual NAT asked the machine's real router for a port. It no longer does, and its process cannot open a socket at all.

## The disk

400 chatters of 1.4 GB would need 560 GB. The trial gave all stores one copy in memory, in which a chunk that was never written read as right. That would flatter every restart, and hide any bug that
reads too early. Now a slice's file has a byte for each chunk: never written, written as published, or damaged. Comparing each write with the model, and reading from it, costs 4% of the CPU.

## TCP

Lanes carry fast connections over TCP, so a reliable stream without congestion control would not do. We wanted gVisor's stack, but could not obtain the module. Ours has 1,000 lines: Cubic, selective acknowledgements, a tail loss
probe, and Linux's timeouts. These are single transfers in Mbit/s, with Linux's on kernel links on a busy machine.

| link: Mbit/s, loss at each end, round trip, buffer | MB | ours | Linux |
|---|--:|--:|--:|
| 1, none, 40 ms, 100 ms | 2 | 0.99 | 0.99 |
| 10, none, 60 ms, 1,000 ms | 20 | 9.84 | 9.83 |
| 20, none, 40 ms, 100 ms | 20 | 19.5 | 19.5 |
| 100, none, 200 ms, 100 ms | 100 | 54 | 61 |
| 100, none, 60 ms, 15 ms | 100 | 75 | 34 |
| 100, 0.05%, 60 ms, 100 ms | 20 | 16.7 | 20.7 |
| 100, 0.25%, 40 ms, 100 ms | 10 | 6.3 | 4.2 |
| 100, 5%, 40 ms, 100 ms | 1 | 0.52 | 0.69 |
| 300, none, 60 ms, 100 ms | 2 | 34 | 27 |
| 300, none, 60 ms, 100 ms | 200 | 193 | 257 |

With `tcp_only` links and 0.5% loss at each end, a chatter of `stops` got 10 of its 75 Mbit/s: six sources at Cubic's 2 Mbit/s each.

A question about TCP's own rate, above all with a shallow buffer, belongs on kernel links.
