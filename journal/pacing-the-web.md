# Pacing a web server

**Decision.** A node paces a web server by asking for 20 ms of data at a time, and sees the router's queue by timing requests for a single byte. This stands.

**Problem.** Downloads from [a web server](web-seed.md) went round the governor. Like any download they filled the router's buffer: with 100 ms of it, a pull added 71 ms at p50 and 95 at p95.
The bars are 25 and 80. But a pull must also stay within 10% of `curl`, on servers that we know nothing about.

## Options

A server takes no allowance and answers no probe, so there are two questions. We built only the rows in bold.

| how to set its rate | what goes wrong |
|---|---|
| read slowly | sixteen connections' receive buffers hold more than our requests ask for, so the network never notices |
| shrink those buffers | each system does it differently, and Linux caps a size that is set by hand |
| **ask for 20 ms of the rate at a time** | three times the requests |

| how to see the queue, with no peer connected | what goes wrong |
|---|---|
| time every request | a cache's misses look like a queue |
| probe the tracker | the tracker pays for every download |
| time TCP handshakes | it looks like an attack, and fills the router's table |
| **time a request for the same byte, again and again** | the server's own delays still look like a queue |

While all connections are in use the rate is saved up for larger requests, so a distant or lossy path still fills the link. A server that has said 429 or 503 is not paced at all.

## What went wrong on the way

- **A server that answers unevenly would have crippled the download.** In virtual time, one that takes 50 ms on average gave 10 Mbit/s of 200. So a server whose answers leap up and down is left unpaced for a while.
  With delays of 3 to 200 ms it now gives 187 to 198.
- **Our own bursts leap too.** The first two rules for "uneven" raised false alarms with real packets, each of which cost a minute of full buffers. What tells the two apart is that our bursts leave the link full.
  An alarm now lasts 3 s at first, and eight times as long each time.
- **A probe sent just before a request often arrived just behind its burst,** and read 20 ms too much: 160 Mbit/s of 200. It now goes 15 ms after one, and the lower of two readings counts.
- **Volunteers gave way to the server.** One with no other peer takes our queue for its own. Having it subtract the queue that we report made each end blame the other, and the link ran at half its rate.
  Instead the downlink aims at 5 ms while both are sending. Before that, one pull with peers to spare took 14% from the web.

## Results

`go test ./test -run xx -bench PullFromTheWeb -benchtime 1x`, with real packets and nginx, at fc17ff7. Five ran at once, on a machine with other work. The rows marked * are from earlier commits of the pacing.

| | `curl`, s | Kestrel, s | added delay, p50 and p95, ms | requests | from the web |
|---|---|---|---|---|---|
| 200 Mbit/s, before pacing | 40.4 | 41.0 | 71, 95 | 851 | all |
| 200 Mbit/s, experts of 2.9 MB | 40.4 | 41.4 | 21, 41 | 2,512 | all |
| 200 Mbit/s, experts of 21 MB | 40.6 | 41.6 | 21, 40 | 2,494 | all |
| 25 Mbit/s | 36.8 | 37.7 | **27**, 65 | 1,913 | all |
| 1 Gbit/s | 18.7 | 11.5 | **40**, **94** | 434 | all |
| 200 Mbit/s with 0.1% loss* | 92.3 | 7.5 | 12, 39 | 293 | all |
| 200 Mbit/s beside another download*, twice | 44.7, 19.1 | 28.5, 30.9 | the other's | | all |
| 8 peers of 50 Mbit/s | 40.4 | 41.2 | 9, 13 | 133 | 1.2% |
| 4 peers of 25* | 40.4 | 42.9 | 16, 30 | 2,600 | 67%, where it was about 90% |

An even share beside the other download would take 29 s. In all fifteen runs alone at 25 or 200 Mbit/s, on the way to this, a pull took 2 to 6% longer than `curl`.

The gigabit's few requests suggest a false alarm, which covers much of so short a pull: with the alarm switched off it added 21 and 45 ms.
No real content network has been tried. One whose addresses differ much in distance would look uneven, and go unpaced.
