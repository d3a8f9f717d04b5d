# A tracker at 50,000 peers: why it stalled, and why it did not come back

**Decision.** Peers asked a tracker whether it had room before they dialled it, and its work queued for the index's lock.
This no longer stands: [sessions of datagrams](../datagram-sessions.md) replaced both remedies, which are last seen at 147818d.

**The problem.** [Lean links](lean-links.md) fitted 50,000 peers into 1.4 GB, but the p99 of a lookup was 1 to 5 s, a restarted tracker had 3,600 peers back after 95 s, and
six trackers collapsed at 120,000. That page blamed the work done under the index's lock, and proposed to answer lookups outside it. We profiled first, and its draws are unchanged.

## Results

| bar | outcome |
|---|---|
| One tracker on 4 cores and 2 GB holds 50,000 peers, with a p99 under 50 ms | **Met** in two runs of three on a shared machine: 25 and 41 ms, in 1.5 and 1.7 GB. A later run on a busier machine collapsed at 30,000. |
| Six hold 150,000 at that p99 | **Missed:** 54 ms in one run. In [a later one](#the-remedy-did-not-hold-on-separate-machines), with a faster crowd, one tracker collapsed. |
| Killing one fails no lookup | **Met** in the first run: none of 2.2 million. **Not shown** in the later one, where lookups were failing before the kill. |
| p99 is back within 30 s | **Missed:** 207 ms, from 30 to 60 s after the kill. |
| A wiped tracker has caught up within a minute, and orders nothing before then | **Met on one machine:** 36 to 54 s, with every donor. **Missed on virtual machines,** before and after our remedy: it did not come back. It ordered nothing. |

**On one machine,** with the real program pinned to 4 cores and the crowd to 10 (`load run -restart`, which is `make load-test` and then a restart). Builds, tests and simulations ran
beside it, some on the same cores. In the calmest stretches, p99 over 5 s was 12 to 17 ms. No full-size run on one machine has the last two changes, 4d211e4 and ff38f76.

| code | measured for | p50 | p99 | cores | peak memory | caught up after a restart |
|---|---|---|---|---|---|---|
| before (5f10466) | 35 s | 1 ms | 21 to 690 ms, by stretches of 5 s | 2.2 | 1,340 MB | |
| asking for room, but no turns | 45 s | 1.1 ms | 556 ms | 2.4 | 1,602 MB | 36 s |
| 32807a7 | 60 s | 1.3 ms | 41 ms | 2.6 | 1,684 MB | |
| 32807a7; other work took a share of the tracker's cores | 120 s | 1.3 ms | 301 ms | 2.4 | 1,634 MB | 44 s |
| ffbaa93 | 120 s | 1.1 ms | **25 ms** | 2.4 | **1,471 MB**, and 1,607 after the restart | **54 s** |

Three more runs, two of older code, were spoilt because the crowd's own cores were full. At 32807a7 a few lookups failed in the first seconds (21 in the longer run), while the last
to join were still waiting after one refusal. ffbaa93 has them ask again sooner, and none failed.

**On 54 virtual machines** (4d211e4, once): six trackers, each pinned to 4 cores, and 48 machines of 4 cores for the crowd, 3 ms away through tunnels. The limits for one network were lifted. Their
processors differ, and a collection took from one to three times as long as above.

| 150,000 peers, 16,200 lookups a second | p50 | p99 | failed |
|---|---|---|---|
| for 60 s | 5.5 ms | 54 ms | 0 |
| the first 15 s after the leading tracker was killed, while peers still asked it first | 7 ms | 252 ms | 0 |
| the next 15 s | 6 ms | 110 ms | 0 |
| the next 30 s, while chatters took spares | 7 ms | 207 ms | 0 |

Each tracker used about 2 cores, and at most 1.75 GB. One tracker alone on those machines, with 50,000 peers, had a p99 of 191 ms in the 15 s that we measured.

An earlier try gave the crowd 2 cores a machine. Three of those could not keep up; on most of the rest p99 was 41 to 59 ms once the three were stopped, and 1.3 s or more after the kill. In a trace, planning
among 18,750 donors, with the queue behind it, ran for up to 75 ms. So 4d211e4 plans less often among many donors, and has chatters take their spares over 90 s rather than 20. It also lists chatters by number,
to spare the collector. We saw no clear gain from that.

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
| **Ask first whether there is room** (`transport/room.go`, `network/door.go`) | Chosen. It is 9 bytes each way. |

With it came four smaller changes. They went in together, so we cannot say what each is worth.

- The reports' stream waits for the rendezvous to be let in, and then dials at once.
- Donors ask four times as often as chatters, so they are in first.
- 100 newcomers a second get in however busy the tracker is, so a crowd always shrinks.
- A large tracker does not dial back a peer that returns at the same address. That was a third of the cost of letting one in.

**That was enough on one machine, and not on slower ones with a stronger crowd.** On the virtual machines the restarted tracker had 2,500 peers of 50,000 after 70 s, and one of the six did not catch up either.
It was dropping 12,000 datagrams a second, and was busy with handshakes that never finished. Two of our choices were wrong:

- An invitation reserved nothing, so that forged questions could not use them up. But those who are invited take a while to arrive, and meanwhile thousands more were invited.
- A peer that got no answer dialled anyway, in case UDP was blocked. So the later the answers, the more handshakes.

Invitations now have a pace of their own, of which one subnet gets only a little. A peer dials a silent tracker at every fifth try (ff38f76). Forged questions from many subnets can
now take the invitations, as forged handshakes could already take the admissions. To come near that case on one machine, we restarted a tracker of 40,000 peers on only 2 cores, once each:

| | lookups of those who were in timed out for | peers back after a minute | caught up |
|---|---|---|---|
| 4d211e4 | 30 s | 26,900 | not within 65 s, when the run ended |
| 0d7ef7b | not at all | 38,500 | after 69 s, with every donor |

The crowd had a fault of its own. Each new session asked about all 100,000 slices, with a lock and a map for each, which took 4 ms a peer: more than the tracker spent on it.

## The remedy did not hold on separate machines

We ran the six trackers again, once, at 8825197 with the mends to audits and verdicts in [rare failures](../rare-failures.md#on-a-starved-machine). Each was pinned to 4 of its machine's 5 cores.
The crowd had 72 machines of 2 cores, which is a quarter less than before. To save machine time it joined in 75 s, where it had taken 110, and so this run is the harsher one.

```
load tracker -dir DIR -nth N -crowding 1000                               # the first is killed at 115 s, and started again at 155 s
load crowd -dir DIR -peers 150000 -first N -count 2083 -ip IP -join 75s   # for 220 s
```

**The first tracker collapsed before it was killed.** It had 12,000 of the 18,750 donors after 70 s, began to drop datagrams, and was down to 2,300 when we killed it. The other five took in everybody,
in at most 1.7 GB. So the run has no calm stretch, and the kill was of a tracker that was of little use already. One of the crowd's machines could not keep up either, with a median lookup of 6 s.

| 16,200 lookups a second | p50 | p99 | failed | p99 without that machine | failed without it |
|---|---|---|---|---|---|
| the 25 s before the kill | 9 ms | 4,908 ms | 2,108 | 748 ms | 233 |
| the 30 s after it | 9 ms | 3,647 ms | 2,619 | 307 ms | 0 |
| the next 10 s | 9 ms | 1,047 ms | 675 | 534 ms | 0 |
| the 65 s after the restart | 10 ms | 3,369 ms | 3,131 | 465 ms | 9 |

**The restarted tracker had 700 donors after 6 s, and no more after 64 s.** It ordered nothing, and suspected nobody. It used 2.4 of its 4 cores and dropped about 5,000 datagrams a second.

The tunnel that carried that machine's traffic was at one whole core throughout, as it had been in the earlier collapses, against 0.6 on the healthy trackers. We cannot tell how much of this a real
network card would show. But it points to a flood of packets, so we counted what peers send to a tracker that answers nothing. These are 1,000 peers, in the minute that began 40 s after a firewall cut it off:

| packets in a minute | from each peer | a second from 62,500, one tracker's share |
|---|---|---|
| questions about room | 11 | 12,000 |
| QUIC handshakes and their repeats | 22 | 23,000 |
| TCP SYNs and their repeats | 33 | 35,000 |

So asking first protects a tracker only while its answers get through. Once they do not, the reports' stream goes back to dialling TCP, and every fifth try at a rendezvous is a handshake. That is
more packets than a healthy tracker gets (40,000 a second), and so, we think, it stays silent. **This is not mended.** The next thing to try is that the reports wait for the rendezvous after silence too, and
that a peer whose UDP works to another tracker never dials a silent one. Both change how every small swarm finds a restarted tracker, and we had no machines left to try them on.

**`make load-test` collapsed too,** once, at 8c278da, on 16 cores of a machine that was running other tests and simulations. The tracker had no cores to itself. It reached 30,000 peers, fell to 11,500, and was back at 33,000
when we stopped the run after 5 minutes, so there is no p99. We do not know whether the tracker or the crowd ran short of CPU first. To see whether the mends were to blame, we ran
`load run -peers 12000 -join 30s -for 20s -restart` on 8 cores, once each:

| | p99 | caught up after a restart | orders before then |
|---|---|---|---|
| before them (8825197) | 38 ms | 29 s | 0 |
| after them (db3c9fd) | 21 ms | 25 s | 0 |

So they did no harm at that size. The full size still needs a run on a quiet machine.

## One tracker is at the edge too

At cc8566f, `load run -restart` had a virtual machine to itself, and gave a p99 of 262 ms in 1.5 GB. The tracker used 3.1 cores where it had used 2.4, and 30 of 646,642 lookups
found no holder, so the run failed. After the restart it had caught up in 60 s, with every donor, and had ordered nothing. We suspected our later changes, and ran ffbaa93 straight afterwards: it collapsed at 21,000 peers.
So we think that the machine was slower that day, and that the tracker has too little slack. It also means that the collapse can be studied on one machine.

## Also

**A peer without UDP could not join a tracker of over 6,000,** because the first to come kept all its TCP connections. Half are now kept for addresses that have none over UDP.

**The fuzz failure in `lean`.** One had been seen and not recorded. We got one by starving the fuzzer of CPU: `fuzzing process hung or terminated unexpectedly`. Go kills
a worker whose input takes 10 s. That input passed 200 replays, in 5 ms each, and 3.9 million more on idle machines found nothing. We cannot be sure that the first was the same.
