# Virtual links

**Decision.** The lab runs the real nodes, QUIC and governor on packets in virtual time. Each node is a process with a clock of its own, and all meet at the end of each window, which is as long as the
shortest path. This replaces [calibrated links](calibrated-links.md), and is the gate for any change to the scheduler or the transport. It stands.

## The problem

On `flat-machines`, kernel links gave a p99 excess of 69 and 91 s for two seeds where calibrated links gave 38 and 43, and the simulation 38 and 48. Neither ran the transport, and the cause lay
between it and the scheduler. So a whole version was tuned on instruments that could not see its largest flaw. Kernel links can, but 35 nodes take 8 quiet cores and 40 GB of disk.

## One process for each what?

| option | | |
|---|---|---|
| one process, one thread | A trial on Go's `faketime` came within 12% of kernel links. A packet cost 17 µs among 35 nodes and 31 among 403, without hashing, since every step of the clock visited every node. It could not kill or pause a node. | too slow |
| one process, six threads | Slower than one thread: the clock moves only when all of them sleep, thousands of times a second. | failed |
| one process for each core | The plan. Nodes must be dealt out in advance, though their loads change, and a kill would still be pretended. | not built |
| **one process for each node** | Linux balances the cores. Kills, crashes, restarts, profiles and each node's CPU and memory are real, and the runner hardly changes. A node runs a whole window with its own heap in the cache. | **kept** |

The price is a context switch for each busy node in each window. With round trips of 60 ms that is 33 a second, and 3% of the CPU.

A window may be as long as the two delays of the shortest path, and not just one, because a fixed delay can be put before a first-in, first-out queue without changing any packet's fate.

## The clock

`testing/synctest` cannot serve, since the pacer sleeps under a mutex. `faketime` moves the clock in the deadlock detector, after a poll of the network and a walk of all goroutines.
We hook the scheduler at the place where it has found nothing to run, as Go does for WebAssembly. One goroutine, the driver, parks there, and is woken when the next timer lies beyond its limit.

The monitor thread is not started. So a goroutine in a system call holds the only thread, and time cannot pass while the real disk is slow. Each reading of the clock moves it by 10 ns, so that a loop
which waits for it to move cannot hang.

## Making runs repeat

Each of these alone made two runs of one seed differ, by up to 5 s of a 22 s p99. We found them in this order.

| cause | cure |
|---|---|
| the runtime's seed for maps and `select`, and `crypto/rand` | both come from the scenario's seed |
| the keys that the runner makes | the same |
| a second thread, which Go starts because the first is locked during `init`, and which has its own generator | the lock is left out |
| the lengths of the output folder's name, and of the environment | nodes get an alias of fixed length, and next to no environment |
| `/proc/stat` and `/proc/meminfo`, which a library reads at the start | a node finds neither |

The last two surprised us, since no decision uses them. They change what is allocated, and so the addresses by which maps of pointers are ordered, and the moment of each collection.
For the same reason any change to the program gives another run. Repeats serve to find a bug again. They do not lessen the noise in a comparison.

A wrong guess: we suspected the disk's free space, since runs that started together agreed. They had only read the same `/proc/stat`.

The search also showed that a node behind a virtual NAT asked the machine's real router for a port. It no longer does, and its process cannot open a socket at all.

## The disk

400 chatters of 1.4 GB would need 560 GB. The trial gave all stores one copy in memory, in which a chunk that was never written read as right. That would flatter every restart, and hide any bug that
reads too early. Now a slice's file has a byte for each chunk: never written, written as published, or damaged. Comparing each write with the model, and reading from it, costs 4% of the CPU.

## TCP

Lanes carry fast connections over TCP, so a reliable stream without congestion control would not do. We wanted gVisor's stack, but could not obtain the module. Ours has 800 lines: Cubic, selective acknowledgements, a tail loss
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

So a question about TCP's own rate, above all with a shallow buffer, belongs on kernel links.
