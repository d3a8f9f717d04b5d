# A tracker for 50,000 peers: lean links, and chatters that keep to two trackers

**The problem.** [With a QUIC connection for each peer](tracker-size.md), 50,000 peers took 6.8 GB, and each garbage collection stopped the tracker for 3 s, so the p99
of a lookup was 1.3 s. Every peer also reported to every tracker, so a second tracker added no room. The bars were:

1. One tracker on 4 cores and 2 GB holds 50,000 peers, with a p99 under 50 ms.
2. Six hold 150,000. Killing one fails no lookup, and p99 is back within 30 s.
3. One that restarts with an empty disk has caught up within a minute, and orders nothing before then.

## Results

**No bar has yet been shown at full size.** The one full-size run found the faults that are listed at the end. Since they were mended there has been this run, of the real program at about
half the size on half the cores, on a machine that was busy with other work. The pace for newcomers was 200 a second for each core, and is now 250.

| peers | cores allowed | lookups a second | for | p50 | p99 | cores used | peak memory | after a restart with an empty disk |
|---|---|---|---|---|---|---|---|---|
| 22,500 | 2 | 2,425 | 30 s | 0.8 ms | 9.8 ms | 1.1 | 814 MB | caught up in 63 s, with 2,808 donors of 2,813, and no order before then |

Every peer of the load test can be dialled, so it has no calls or circuits.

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
  between 49 ms and 5 s, mostly about 1 s. Six trackers lost their peers at 130,000 and never got them back, and nor did the one after a restart. We found four causes:
  - The socket's reader paused after every 160 packets, as suits a downloader, and then waited behind 200 handshakes for a core. Half of all datagrams were dropped, heartbeats included.
  - Newcomers were let in by the length of the run queue alone, though most of their cost comes later. Now there is also a pace of 250 a second for each core.
  - A peer that was turned away was woken by its own second stream's dial, and so tried twice as often.
  - During a collection, a goroutine that allocates pays for 64 kB of marking in advance. The 6,000 readers of TCP connections would so pay for nearly all of it, and such assists did two thirds of the marking. Now each message has a new goroutine, whose credit is returned when it exits.
