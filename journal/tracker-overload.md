# A tracker at 50,000 peers: why it stalled, and why it did not come back

**The problem.** [Lean links](lean-links.md) fitted 50,000 peers into 1.4 GB, but the p99 of a lookup was 1 to 5 s, a restarted tracker had 3,600 peers back after 95 s, and
six trackers collapsed at 120,000. That page blamed the work done under the index's lock, and proposed to answer lookups outside it. We profiled first, and its draws are unchanged.

## Results

See below.

## The stalls were a queue for the lock that fed itself

On a quiet machine the old code used 2.1 cores, and only 0.45 of those under the lock. Most stretches of 5 s had a p99 of 20 to 35 ms, and about one in three had 230 to 690 ms.
`GODEBUG=gctrace=1` showed two kinds of garbage collection, and every bad stretch had one of the second kind:

| | marking by goroutines that had other work (assists) | allocated meanwhile |
|---|---|---|
| good | 15 to 45 ms | 32 to 41 MB |
| bad | 1,000 to 1,150 ms | 6 to 12 MB, so the tracker had nearly stopped |

During a collection, a goroutine that allocates takes credit for 64 kB of marking, and returns the rest when it exits. That is harmless while goroutines are short.
But a dump in a bad one had 2,500 waiting for the lock, each with its credit. So every new message had to mark for itself, which took the cores, which slowed the handing on of the lock, which lengthened the queue.

| option | result |
|---|---|
| Lookups outside the lock, on samples | Not built. They are 0.15 of a core, and heartbeats would still have queued. |
| Readers of TCP connections wait without allocating (`transport/park.go`) | Kept, since 6,000 of them take about as much credit as the collector earns. We thought that was the cause, but **two collections in seven were still bad.** |
| A fixed pool of goroutines | Not built. Half a message, or a network that is being slowed down, blocks a handler, so a few peers could take the whole pool. |
| **Messages queue for the lock, and goroutines do not** (`tracker/turns.go`) | Chosen. Assists fell to between 2 and 18 ms in every collection. |

A tick's planning also held the lock for 18 ms at a stretch, which set the p99 between collections. It now takes five turns, and messages are answered between them.

The alarms of lean links now ring in batches. Each had been a timer, and so a goroutine, and nearly all found nothing to do. Those were 15% of the tracker's profile, and are now 6%, most of which is acknowledgements.
The total hardly moved, because at half load much of it is the scheduler looking for work.

## After a restart, refusing was the work

A peer that was turned away came back every few seconds with a QUIC handshake *and* a TCP connection. If the refusal was late, it repeated its packets and tried TCP again. The tracker let
nobody in while over 200 goroutines were runnable, and counted those afresh for every refusal, under a lock. So refusals alone could keep it too busy to admit anybody.

| option | verdict |
|---|---|
| Wait up to a minute after a refusal | The last peers would come back a minute after there was room for them. |
| Drop the first packet unanswered | The peer would take that for blocked UDP, and try TCP. |
| Hand out appointments | One try each, but forged questions would book the tracker for ever. |
| Resume a lean link from a ticket, with no handshake | The cheapest, but a key exchange of our own making. It proved not to be needed. |
| **Ask first whether there is room** (`transport/room.go`, `network/door.go`) | Chosen. It is 9 bytes each way, and keeps no state. |

With it came four smaller changes. They went in together, so we cannot say what each is worth.

- The reports' stream waits for the rendezvous to be let in, and then dials at once.
- Donors ask four times as often as chatters, so they are in first.
- 100 newcomers a second get in however busy the tracker is, so a crowd always shrinks.
- A large tracker does not dial back a peer that returns at the same address. That was a third of the cost of letting one in.

The crowd had a fault of its own. Each new session asked about all 100,000 slices, with a lock and a map for each, which took 4 ms a peer: more than the tracker spent on it.

## Also

**A peer without UDP could not join a tracker of over 6,000,** because the first to come kept all its TCP connections. Half are now kept for addresses that have none over UDP.

**The fuzz failure in `lean`.** One had been seen and not recorded. We got one by starving the fuzzer of CPU: `fuzzing process hung or terminated unexpectedly`. Go kills
a worker whose input takes 10 s. That input passed 200 replays, in 5 ms each, and 3.9 million more on idle machines found nothing. We cannot be sure that the first was the same.
