# A tracker for 50,000 peers: lean links, and chatters that keep to two trackers

**Decision.** Peers kept a cheap connection to each tracker, and chatters used only two trackers. Only the second part stands.
[Sessions of datagrams](../datagram-sessions.md) replaced lean links, which are last seen at 147818d.

**The problem.** [With a QUIC connection for each peer](tracker-size.md), 50,000 peers took 6.8 GB, and each garbage collection stopped the tracker for 3 s, so the p99
of a lookup was 1.3 s. Every peer also reported to every tracker, so a second tracker added no room. The bars were:

1. One tracker on 4 cores and 2 GB holds 50,000 peers, with a p99 under 50 ms.
2. Six hold 150,000. Killing one fails no lookup, and p99 is back within 30 s.
3. One that restarts with an empty disk has caught up within a minute, and orders nothing before then.

## Results

These are of the first version. [A later page](tracker-overload.md) found the causes, which were not those guessed here.

**The memory goal is met. None of the three bars is.**

On one machine that was busy with other work, with the real program, and the pace for newcomers at 200 a second for each core (`load run -peers 22500 -join 65s -for 30s -restart`, with the tracker held to 2 cores):

| peers | lookups a second | p50 | p99 | cores used | peak memory | after a restart with an empty disk |
|---|---|---|---|---|---|---|
| 22,500 | 2,425 | 0.8 ms | 9.8 ms | 1.1 | 814 MB | caught up in 63 s, with 2,808 donors of 2,813, and no order before then |

At full size, on 47 virtual machines, with the present code. Each tracker was pinned to 4 cores. The crowd had 40 addresses, so the limits for one network were lifted (`load tracker -crowding 1000`).

| | outcome |
|---|---|
| one tracker, 50,000 peers | It held them in 1.44 GB, on about 2.7 cores. **p99 was 5 s, and a quarter of the lookups failed,** for 80 s after the last had joined; then p99 was 1.1 to 1.8 s, and almost none failed. p99 passed 50 ms at about 13,000 peers, with a burst of orders, and p50 passed 100 ms at 35,000. |
| the same, restarted with an empty disk | **It did not recover:** after 95 s only 3,600 peers were in. |
| six trackers, 150,000 peers | **They collapsed** before the crowd was in: lookups began to fail in numbers at 120,000 peers, and then nearly all were dropped. Memory reached 3.6 GB. So the kill showed nothing. |

Both swarms ran at once on the same 40 machines, which had under a tenth of their CPU idle, and all traffic went through tunnels. So these times include the bench's, and we cannot say how much.
But two faults are the tracker's own:

- **The index's lock is nearly always held:** handling messages took 0.7 s of each second at 50,000, and planning another 0.06. Lookups should run outside it, on samples that are refreshed a few times a second.
- **Overload feeds itself.** Dropped peers dial again, and turning away tens of thousands is itself dear. After the restart, refusals were a large part of the tracker's work and few handshakes finished. We have not found
  what keeps it there. The earlier design did come back at this size, in about a minute, though on another bench and without the other queries. Try first: a wait that grows to a minute for a peer that is turned away, and dropping its first packet unanswered.

`make load-test` has not been run at its full size on a machine large enough for it. On 8 cores, before the mends listed below, the crowd starved the tracker. Every peer of the load test can be dialled, so it has no calls or circuits.

## The options

| option | verdict |
|---|---|
| Tune the collector | Tried earlier, and worse at this size. |
| TCP for everybody | A process may have only 20,000 descriptors on some systems, and NAT traversal needs a UDP path to the tracker anyway. Not built. |
| A datagram for each request, as in BitTorrent's UDP trackers | Reports, manifests and orders can be megabytes and must arrive in order, so every message would need a second form. Not built. |
| **Small reliable streams over UDP, keyed by a QUIC handshake** | Chosen. The tracker's protocol, the lab's links and the liars all see an ordinary connection. Identity, versions, invites and proof of address stay with QUIC. |

The cost is a transport of our own, of about 950 lines (`internal/network/lean`), and one more round trip when a peer starts. The first 6,000 peers still report over
TCP, which tells a tracker at once that a donor's process has died. So in a swarm of the lab's sizes only the rendezvous has changed.

A lean link has no goroutine while it is idle: its reader parks, and the next packet starts a new one. With 50,000 peers the live heap is 550 MB, against 2.2 GB, and stacks are 16 MB.

**More trackers.** Donors and seeds still report to all, so that any one tracker can find and repair every slice. With over three trackers, a chatter keeps to two, by
rendezvous hashing, and takes a spare when one fails. With 150,000 peers and six trackers, each has 62,500. We did not split the slices among trackers: a chatter would
then need all of them, and none could repair alone.

## What went wrong on the way

`lab/load` runs real clients, each with its own key and sockets. Beyond what the bars ask, they also put the questions of 2,000 chats for each 50,000 peers: 2,000 for demand and 600 for neighbours, each second.

- **We had called the index the small part,** at 6 µs a lookup. That benchmark fitted in the processor's cache. Among 50,000 peers a lookup took 35 µs and a choice of neighbours 250 to 350 µs, all under
  one lock. Walking the holders in batches, so that cache misses overlap, and noting beside each fetcher whether it has the slice, gave 20 µs and 95 µs with the same answers
  (`go test ./internal/tracker/index -bench Fifty`, twice each, on a busy machine).
- **Go lets one goroutine at a time write to a socket.** At 20,000 peers, telling everybody that the tracker had caught up queued the answers, the queue outlasted the
  timeout, and the repeats lengthened the queue: p99 was 2.7 s. With parallel sends, a paced announcement and Karn's back-off it was 30 ms (once each, on a busy machine).
- **Moving a pending timer makes the runtime go over all the others.** That was 5% of the tracker's time at 12,000 peers, and 29% of the crowd's.
- **A busy tracker thought that it had caught up.** While it turned newcomers away its count of donors stood still, which looked like the end of the queue. It now waits until it has stopped doing that.
- **The first full-size run collapsed,** on 47 virtual machines (3cf465c and a little more). The crowd's machines were themselves saturated, so its times overstate the tracker's part. One tracker held all 50,000 in 1.4 GB and dropped none, but its p99 was
  between 49 ms and 5 s, mostly about 1 s. Six trackers lost their peers at 130,000 and never got them back, and nor did the one after a restart. We found and mended these four things, which was not enough:
  - The socket's reader paused after every 160 packets, as suits a downloader, and then waited behind 200 handshakes for a core. Half of all datagrams were dropped, heartbeats included.
  - Newcomers were let in by the length of the run queue alone, though most of their cost comes later. Now there is also a pace of 250 a second for each core.
  - A peer that was turned away was woken by its own second stream's dial, and so tried twice as often.
  - During a collection, a goroutine that allocates pays for 64 kB of marking in advance. The 6,000 readers of TCP connections would so pay for nearly all of it, and such assists did two thirds of the marking. Now each message has a new goroutine, whose credit is returned when it exits. Assists still did two thirds afterwards, so that guess was wrong or incomplete.
