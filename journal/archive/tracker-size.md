# How many peers a tracker holds: 50,000, but only 25,000 without a tail

**Decision.** Each peer kept one QUIC connection to each tracker.
This no longer stands: [lean links](lean-links.md) replaced it, and [sessions of datagrams](../datagram-sessions.md) replaced those. The page's test has become `make load-test`.

**The problem.** The design plans for 50,000 peers and 100,000 slices on 4-core trackers, with p99 lookups under 50 ms in under 8 GB. It argues from the size of the
index. We measured, and the index turned out to be the small part: a lookup of a slice with 4,000 holders takes 6 µs (`go test ./internal/tracker/index -bench Lookup`).

    go test ./internal/tracker -run TestLoad -v -peers 4600 -joins 200 -slices 100000 -lookups 1500 -for 15s

Each peer in that test is a real `Host` and `Directory`, with its own key and sockets; only its weights are make-believe. One in eight is a donor, and all can be dialled.
The tracker plans, orders and audits throughout. A wait is counted from when the lookup was due.

One machine cannot hold the larger crowds. So the figures are from the test's own parts started by hand on 8-core virtual machines, 2 to 3 ms apart: one for the tracker,
pinned to 4 cores, and four or five for the crowd. Their traffic went through tunnels, which are slower than a real network. The limits for one address were lifted.
Each row ran once, with 0.108 lookups a second for each peer; p99 is the worst of the crowd's machines.

**A process there may have 20,000 file descriptors and no more.** So TCP throughout could not be tried. It would not have removed the QUIC rendezvous in any case.

## The first design: two connections a peer

One for reports and one for rendezvous, and all but 12,000 of them QUIC, by libp2p's transport (caf3a02). These ran for only 15 s, with `GOMEMLIMIT=7GiB`.

| peers | p50 | p99 | cores | peak memory |
|---|---|---|---|---|
| 4,600, at 1,500 lookups a second | 3 ms | 8.4 ms | 0.8 | 0.9 GB |
| 12,500 | 3 to 4 ms | 15 ms | 1.1 | 1.9 GB |
| 25,000 | 4 to 5 ms | 2.5 s | 2.4 | 4.2 GB |
| 37,500 | 4.7 s; three in four failed | | 4 | 6.8 GB |

Near 35,000 the heap met its limit, heartbeats were missed, peers redialled, and the handshakes finished the job. At 4,600, a tracker that was killed and wiped had its index back in 4 s.

## What we changed

1. **quic-go itself, with the handshake that we use over TCP** (ddc4bee). A connection, both ends together, fell from 2.4 ms to 1.4 ms and from 91 kB to 82 kB
   (`go test -run - -bench Cost/quic -cpu 1 ./internal/network`, once each, on a busy machine). Punches gain as much.
2. **Reports ride on the rendezvous** once TCP is full (the same commit), and its writer is a goroutine only while it writes. We did not have everybody ride: a message
   costs less over TCP, and a reset tells each end at once that the other has died.
3. **Fewer messages** (5d6e2ed). A rendezvous with a rider is pinged once a minute. A call goes through one tracker, and through the others after 400 ms.
4. **Newcomers are turned away** while over 200 goroutines wait for a core (the same commit), and then wait 4 to 8 s (f4f7f67).

| | peers | for | collector | p50 | p99 | over 50 ms | failed | cores | peak memory |
|---|---|---|---|---|---|---|---|---|---|
| 1 and 2, while being profiled | 50,000 | 45 s | default | 7 ms | 5 s | 34% | 10% | 2.5 | 6.6 GB |
| all but the wait | 50,000 | 180 s | rare | 2 to 4 ms | 1.3 s | 10% | none | 2.2 | 7.4 GB |
| **all** | **50,000** | 100 s | default | 2 ms | **1.3 s** | 4.5% | none | 2.3 | **6.8 GB** |
| f4f7f67 | 50,000 | 150 s | default | 2 ms | 1.3 s | 6.3% | none | 2.3 | 6.5 GB |
| f4f7f67 | 30,000 | 240 s | rare | 2 ms | 90 ms | 1.1% | none | 1.6 | 7.2 GB |
| f4f7f67 | **25,000** | 240 s | rare | 2 ms | **8.6 ms** | 0.5% | none | 1.3 | 7.2 GB |

"Rare" is `GOGC=off GOMEMLIMIT=7GiB`. f4f7f67 differs from the final design only in how it turns newcomers away. In the last five rows no peer was dropped.

## What is left is the garbage collector

Every lookup over 50 ms was due during a collection, or in the seconds after one. Between them p99 at 50,000 is about 20 ms, so a run of 15 s may show anything.

A collection marks 2.2 GB, mostly QUIC and TLS state, in about 4 s of CPU. We had expected that to go on in the background. But Go has each goroutine that allocates
during a collection first do at least 64 kB of marking, and here tens of thousands wake each second. All four cores then mark for 1.5 s, datagrams are dropped, and the backlog
takes as long again. That comes every 45 s. Turning the collector down made it worse at 50,000: stacks and part-used pages took half of the 7 GiB, and it ran every 25 s.

To pass, a collection would have to come five times as seldom, and we found no such saving in what is ours. What should pass is to keep no QUIC connection for an idle peer:
heartbeats and calls as single authenticated datagrams, as in BitTorrent's UDP trackers. That is a transport of our own, and we have not built it.

## Coming back, with 50,000 peers at the door

The tracker was killed, and started again with an empty disk.

| turning newcomers away | all were back after |
|---|---|
| at most 512 handshakes in progress, each counted for a second at most (f4f7f67) | 73 s |
| **by the run queue** | 45 s; in a second run 99.7% after 61 s, when it ended |

That hardly separates them. The run queue won as the simpler, and because stalling one's handshakes does nothing to it.

Four earlier runs collapsed, and we blamed the tracker and built the bound on handshakes. But a profile of the crowd, in the last of them, had it nearly all in `connect`: its 12,500 listeners
a machine had taken half of the ports that dials draw on. The crowd now listens below those. The longer wait of change 4 came in at the same time, so we cannot say that it was needed.

A restarted QUIC server resets only packets of over 42 bytes, and riders' heartbeats seemed to go unanswered. Connection ids are now 12 bytes rather than 4.

## Also

A peer's holdings were a bitmap for each model, and its uses another: 21 kB a peer in the heap profile. They are now sorted lists until bits would be smaller.

**What the small run asserts.** No session may end before the tracker is killed. For a while it also failed on a repeated dial, which nothing promises, and it did fail once so, with the whole suite running
under the race detector. Joining had taken 5.8 s, so that was probably a dial that timed out, but the log did not say. The two now have different messages, and the likelier cause [turned out to be another](../rare-failures.md).
