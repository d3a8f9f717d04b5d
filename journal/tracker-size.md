# How many peers a tracker holds: 12,500, not 50,000

**The problem.** The design plans for 50,000 peers and 100,000 slices on 4-core trackers, with p99 lookups under 50 ms in under 8 GB. It argues from the size of the
index. We measured, and the index turned out to be the small part.

    go test ./internal/tracker -run TestLoad -v -peers 4600 -joins 200 -slices 100000 -lookups 1500 -for 15s

Each peer in that test is a real `Host` and `Directory`, with its own key and sockets; only its weights are make-believe. One in eight is a donor. The tracker
plans, orders and audits throughout. A wait is counted from when the lookup was due.

On one 32-core machine that had other work to do, the crowd starved before it had joined. So the figures are from the test's own parts started by hand on six
8-core virtual machines, about 3 ms apart: one for the tracker (pinned to 4 cores, `GOMEMLIMIT=7GiB`, 20,000 file descriptors) and five for the crowd. Their traffic
went through tunnels, which are slower than a real network. The limits for one address were lifted. Each row ran once, for 15 s; p99 is the worst of the five machines'.

| peers | lookups a second | p50 | p99 | cores | peak memory |
|---|---|---|---|---|---|
| 4,600 | 1,500 | 3 ms | 8.4 ms | 0.8 | 0.9 GB |
| 12,500 | 1,350 | 3 to 4 ms | 15 ms | 1.1 | 1.9 GB |
| 25,000 | 2,700 | 4 to 5 ms | 2.5 s | 2.4 | 4.2 GB |
| 37,500 | 4,050 | 4.7 s; three in four failed | | 4 | 6.8 GB |

The larger rows are a third of the lookups that so many peers make at a launch, as for one tracker of three. 50,000 was never reached.

Killed and started again with an empty disk, the tracker had all 4,600 peers and their holdings back within 4 s. Peers learnt of that death by a reset; a silent one
adds up to 15 s.

## Where it goes

A lookup of a slice with 4,000 holders takes 6 µs in the index (`go test ./internal/index -bench Lookup`). A peer costs about 165 kB, and the heap profile is
TLS and QUIC state. Each peer has two connections, one for reports and one for rendezvous, and all but 12,000 of them are QUIC, with three goroutines or more each.

At 25,000 the median is still fine and the tail is not. We believe that the garbage collector slows the one goroutine that reads the UDP socket: the heap grew
through a collection in that window, and the kernel counted millions of datagrams dropped for want of buffer. Near 35,000 the heap meets its limit, heartbeats are
missed, peers redial, and the handshakes finish the job. It did not recover by itself while the load lasted.

Joining costs more than staying: three handshakes a peer, with the dial-back. At 400 peers a second the tracker was saturated by 15,000, and it collapsed by 29,000. (That
run listened on one address, which made every dial-back's `bind` slow.) The table's peers joined at 200 a second.

## What we changed, and what we would

- A peer's holdings were a bitmap for each model, and its uses another: 21 kB a peer in the heap profile, the largest single item. They are now sorted lists
  until bits would be smaller.
- Next: one connection a peer instead of two; TCP throughout, where the host allows the descriptors; and a bound on handshakes in progress, so that overload turns
  newcomers away instead of dropping those who are in. None of these is built.

**What the small run asserts.** No session may end before the tracker is killed. For a while it also failed on a repeated dial, which nothing promises, and it did fail once so, with the whole suite running
under the race detector. Joining had taken 5.8 s, so that was probably a dial that timed out, but the log did not say. The two now have different messages.
