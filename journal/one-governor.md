# One governor for a node's link

**Decision.** One congestion controller, the *governor*, paces all of a node's connections by the delay on its link, and weights travel over a fork of quic-go that allows this. This stands.
It has since been [hardened against liars](lying-to-the-governor.md), and [the scheduler's upload window has changed](one-upload-window.md).

## The problem

Every earlier figure came from links that lose nothing, and from homes in which nobody else lives. On kernel links at a123d0f, without BBR:

- At 2% loss a 20 MB slice from a 100 Mbit/s peer took about two minutes. `home-links`, with 0.5% in each home, failed most of its turns.
- A node that uploaded added 230 ms to a video call, and left a housemate's upload 13% of the link.
- A 300/10 link that was uploading downloaded at 129 Mbit/s, because its acknowledgements waited behind the upload.

The two faults pull apart. Whatever ignores loss fills every buffer, and whatever is polite to a buffer by loss is crippled by Wi-Fi. So delay has to be the signal.

## The design

Congestion is at the home's link, which all of its connections share, so the knowledge belongs to the node and not to a connection. That also removes slow start,
which had been [the main reason](why-real-links-were-slower.md) that real links were slower than emulated ones. `internal/network/governor` is the whole policy, and is pure.

| choice | instead of | why |
|---|---|---|
| probes as bare UDP packets | QUIC datagrams, or messages in the stream | a stream is held up by any lost packet, and a datagram is acknowledged. Over TCP they have to be in the stream |
| split the round trip by the peer's clock, and clamp | a least one-way delay for each direction | drift and lies can then only move delay between directions, and no creeping baseline is needed |
| set the rate to what left the queue, plus or minus a correction | step the rate up and down | it lands on the link's rate in one step, and after a change too |
| tell each sender an allowance | pace our reads, or our requests | a window must hold three round trips to ride out loss, so reading slowly lets in bursts of that size; and an ask may stand for long before it is answered |
| pace writes, above the transport | pace packets, in QUIC's hook | one mechanism for QUIC, TCP and circuits, and a short write can go first |
| a downlink competes with other traffic | it gives way, as the uplink does | its owner may be waiting for a reply |

The middle column was reasoned about, and not built, except that a prototype had stepped rates and paced requests; it held a lone download to 32 to 66 Mbit/s of 100.

## The trade-off: a fork of quic-go, or today's transports

quic-go lets nobody replace its congestion control. apernet/quic-go does, but is four versions behind, comes only as a pseudo-version, and brings uTLS.
So we built the governor first over what we had, TCP with stock QUIC for punched paths (47a3da5), and then over the fork (5668c02).
These are bare transports (`go run ./lab/household`), one run each, on virtual machines of 8 cores, with cubic and a round trip of 60 ms.

| | no governor | governor, TCP and stock QUIC | governor, the fork | bar |
|---|---|---|---|---|
| a 20 MB slice at 2% loss, dialled and punched (the first two columns extrapolated) | 123, 87 s | 132, 81 s | 2.3, 2.5 s | 3 |
| 8 senders into 300 Mbit/s at 0.5% | 30 | 29 | 288 | |
| a 500 Mbit/s uplink at 0.5%, to 4 peers | | 12 | 462 | 450 |
| added to a call while uploading, p50 and p95 | 230, 250 ms | 14, 28 | 13, 21 | 25, 80 |
| a housemate's upload, of 20 Mbit/s | 2.6 | 18.5 | 18.3 | 16 |
| the download on 300/10 while uploading | 129 | 243 | 287 | 260 |
| cores for a gigabit | 0.3 | 0.3 | 0.5 | 2 |
| `true-size`, seed 101, p99 excess (the old scheduler) | | 98 s | 104, 102 s | |
| `home-links`, likewise | 25 of 32 turns failed | 30 of 32 failed | 102, 97 s | |

The governor alone makes a node polite, and does nothing for loss. The fork won. Only package `transport` may import it, and the linter checks that.
What we need of it is one call, `SetCongestionControl`, and `window.go`. TCP under the governor remains, for where UDP is blocked.

## The trade-off: what clocks the scheduler

The new scheduler first sized its upload window by the rate that it measured from receipts, as it must on emulated links. On kernel links its seed then sent 140 to 160 Mbit/s of 200.
We suspected our own allowances, but without them it was worse: on `home-links` a p99 excess of 125 s against 112, and on slow downlinks 8% of packets met a full queue against 0.2%.
The window was the limit. There are two ways to let the governor size it, and we built both. Each cell is one run: p99 and mean excess in seconds. The last column is `forty-machines` at `scale: 1`, whose downlinks are slow.

| a batch leaves the window | the window holds | `home-links` 101 | 102 | 103 | slow downlinks |
|---|---|---|---|---|---|
| when it has been written | 0.1 s of the governor's rate | 85, 40 | 95, 44 | 87, 39 | 43, 14 |
| | 0.25 s | 84, 36 | 80, 38 | 89, 45 | 27, 12 |
| | 0.5 s | 108, 52 | 94, 41 | 103, 56 | 67, 26 |
| when its receipt comes (76e0809) | 1.5 round trips and 0.05 s | 73, 36 | 73, 36 | 88, 42 | 56, 25 |
| | and 0.1 s | 81, 36 | 77, 36 | 83, 42 | 43, 17 |
| | and 0.18 s | 99, 49 | 87, 40 | 89, 43 | 48, 18 |

At their best the two are level: the four p99s add up to 280 and 284 s. We kept the first, at 0.2 s, because it does not depend on what receivers say, and did better where they are slow.
Either way a window that is too large costs more than one that is too small, since the seed then commits early, and sends more chunks twice.

## What went wrong on the way

- **We expected acknowledgements to be the trouble on 300/10.** They took 5 to 7 Mbit/s in the prototype. Letting packets gather for 2 ms before QUIC reads them raised the upload
  only from 7.6 to 8.1 Mbit/s, since a sender's bursts and the lab's links already bunch them. We kept it for the CPU: 0.5 cores for a gigabit instead of 0.7 or 0.8.
- **A shallow buffer lost 5 to 11% of the call.** The loss was noticed and the rate cut, and the next tick raised it again: we counted dropped packets as having left the queue.
- **A queue that stands when a peer is first probed is invisible.** With both directions full, the call's delay stayed at 35 ms for ten seconds. Now the rates dip for 150 ms two seconds after a start, every ten after that, and again at once whenever a dip uncovers more.
- **Pauses look like congestion.** One virtual machine stopped for 100 to 190 ms every few seconds, as Wi-Fi does when it scans. Each pause lowered the believed capacity, QUIC dropped the backlog
  that followed, and that loss cut the path's limit to almost nothing: 73 Mbit/s of 300. With a rule against each it got 200 to 240. Short spells of congestion now count for little; that came later, and was measured only in virtual time.
- **Senders that begin together overflow a slow downlink.** In virtual time, with five peers of 200 Mbit/s bursting into 50, the buffer dropped 3.7% of packets. We guessed that the allowance rose too
  quickly, but slowing that gave little, and lengthened the senders' backlog by half. What mattered was how soon a new sender is counted: from its first bytes, it is 1%. Some overflow is inherent, since nobody can be told sooner than a round trip.
- **Slow senders' own queues passed for ours.** Six peers that each kept 10 ms in their uplinks held a 150 Mbit/s downlink to 70. Each probe now says how much of the delay is the sender's.
- **Two collapses were the benchmark's:** its downloader drifted to asking one peer for everything, and its uploader did not read while it wrote, so that probes over TCP waited.

## Results

These are of the whole program at c5688f2, with default settings and cubic, on virtual machines of 8 cores whose processors vary.

p99 excess in seconds, from `kestrel-lab run FILE --links kernel --seed N`. No turn was wrong or failed. We did not run libtorrent on `home-links`.

| | 101 | 102 | 103 | 104 | 105 | 106 | the sum, over that of `true-size` | bar |
|---|---|---|---|---|---|---|---|---|
| `true-size` | 84 | 76 | 97 | 70 | 75 | 67 | | |
| `home-links` | 86 | 84 | 86 | 76 | 88 | 65 | 1.04 | 1.15 |
| the same at 2% loss | 101 | 99 | 89 | 90 | 90 | 80 | 1.17 | 1.4 |
| libtorrent on `true-size` | 202 | 196 | 194 | 191 | 204 | 183 | `home-links` takes 0.41 of it | 0.5 |

Single links, from `go run ./lab/household -program bin/kestrel -seconds 30`. Each is one run, and includes the dial and the ramp.

| | | bar |
|---|---|---|
| a 20 MB slice from one peer of 100 Mbit/s at 2% loss, dialled and punched | 2.6 and 2.9 s (3.2 and 3.6 on a busy machine, with an earlier scheduler) | 3 |
| the same through a tracker, which relays 50 Mbit/s and is the last resort | 14 s, of which 10 pass before it is tried; 8.8 s at 3dee18c | |
| added to a call, p50 and p95: uploading, downloading, both | 12 and 18 ms; 11 and 18; 23 and 60 | 25 and 80 |
| the same without UDP; when the link halves; when it triples | 12 and 18; 13 and 25; 13 and 19 | 25 and 80 |
| the call's packets lost with a 10 ms buffer, uploading and downloading | 0.9 and 0.1% | 2 |
| of an idle uplink of 20 Mbit/s, and of 500 | 95 and 94% | 90 |
| a housemate's upload gets | 94%, but 9% with a 10 ms buffer | 80 |
| on 300/10, down and up | 269 and 8.4 Mbit/s | 260 and 2 |
| a gigabit, down and up | 948 and 939 Mbit/s, on 1.3 and 0.8 cores | 2 cores |
| ten senders of 20 Mbit/s each | 152 Mbit/s, where the bare transport gets 192. The cause was [found later](what-real-links-still-lost.md), and it now gets 189 | 180, our own |

**On 41 separate virtual machines:** one ran `kestrel host`, 16 `donate --disk 500MB` and 24 `serve`, with a new model of 67 slices of 20 MB. Chatters arrived over 30 s and took two turns each.
Twelve machines were behind nftables cone NAT and four behind symmetric NAT. Links were 50/10, 100/25 and 200/200 Mbit/s with 250 ms buffers, a round trip of 60 ms and 0.5% loss each way.
Each line is one run, and the machines' tunnels and processors vary. These are stalls, which include what a chatter's own downlink costs. Every finished reply was right.

| stall, in seconds | first turns, p50 | worst | second turns, p50 | worst | added delay in use, p50 and p95 | the seed's 200 Mbit/s |
|---|---|---|---|---|---|---|
| a123d0f on cubic, stopped after 270 s | 247 | 9 of 24 unfinished | | 21 of 24 unfinished | 1, 31 ms | 77 |
| a123d0f with BBR everywhere, on another set of machines | 86 | 124 | 10 | 34 | 4, 111 ms | |
| the governor, while the scheduler still measured its own rate, on that other set | 95 | 140 | 9 | one unfinished after 170 s | 3, 39 ms | |
| **c5688f2 on cubic** | **54** | **111** | **6.5** | **15** | 7, 58 ms | 188 |

## What it does not do

- Where UDP is blocked, loss crippled a connection, unless the sender was Linux with BBR. Such a stream is now [spread over many](bonded-tcp.md).
- With a 10 ms buffer a housemate's TCP upload got only 1 or 2 Mbit/s of 20. It now [gets 18, after 15 to 20 s](what-real-links-still-lost.md#a-housemates-upload-behind-a-shallow-buffer).
- A policer, which drops packets without queueing them, is answered only at 10% loss.
- A node's first transfer overshoots once, by about 100 ms for half a second.
- A donor and its owner's chatter share one governor, but two programs in one home have one each. They aim at the same queue, and nothing makes them share it evenly.
- Everything here was measured on Linux.
