# What limits a fast link once it is on TCP

**Decision.** On a fast link each end overlaps its disk's work with the connection's, and hashes each chunk on one core. The governor follows its last tick until a link first fills.
The scheduler sends whole batches, and never leaves a fast source waiting for a receipt. This stands. [The lanes](fast-links.md) came first.

## The problem

With lanes, a pull had about 0.7 of nginx's speed, on a LAN too, and 2.06 Gbit/s at 30 ms. We had blamed busy cores.
A trace of the bytes that arrived in each tenth of a second, and of each batch's size and waits, showed seven other causes. A profile had shown only one of them.

## The roofline

In a profile of `lan`, these were the shares of each end's CPU, with chunks hashed on one core.

| | the socket | AES-GCM | BLAKE3 | the file | copies in Go | the scheduler |
|---|---|---|---|---|---|---|
| up | 43% | 14% | 10% | 10% | 3% | 2% |
| down | 15% | 14% | 11% | 31% | 3% | 3% |

Much of the rest is waking threads. So Kestrel's own code is no longer the limit. Between namespaces, the sender's system call also does the switch's work and the receiver's TCP.
One connection is limited by the goroutine that encrypts and writes, at about 1.25 s for a GB on the machine below, or 6.4 Gbit/s. Four are limited by the cores: 3.1 s for a GB on four makes 10.2 Gbit/s.

## Results

`scripts/fast-links.sh CASE OLD NEW`, with 4.1 GB, on four cores for each case. `long` had four more for its cable. Seven such runs shared a machine of 32 cores, and nginx had only two thirds of the speed that it has alone.
Each cell is the median of three alternating rounds: Gbit/s with its range, and then CPU seconds for a GB, down and up. libtorrent does not encrypt.

| | 9144a3cb | a241e92d | nginx and curl | libtorrent | the bar |
|---|---|---|---|---|---|
| `one` | 1.48 (1.30 to 1.59); 8.2, 6.8 | 5.00 (4.53 to 5.18); 2.0, 1.6 | 4.24; 1.8, 1.4 | 5.20; 2.9, 1.6 | 0.8 of nginx: met, at 1.18. Twice its CPU: met, at 1.1 |
| `four` | 1.31 (1.29 to 1.35); 8.0, 7.4 | 8.92 (8.19 to 9.10); 1.7, 1.5 | 11.00; 2.0, 0.8 | 5.33; 2.9, 1.7 | twice libtorrent: **missed,** at 1.67 |
| `long` | 1.41 (1.33 to 1.52); 9.3, 6.3 | 4.73 (4.22 to 4.84); 1.9, 1.6 | 0.88; 1.7, 2.1 | | 5: **missed** |
| `lan` | 1.52 (1.34 to 1.54); 8.7, 6.7 | 4.18 (3.98 to 4.75); 2.1, 1.8 | 4.71; 1.7, 1.2 | 5.23; 3.1, 1.6 | nginx: **missed,** at 0.89, before whole batches |

A second run, of 87bffacd, had whole batches. Four cases shared the machine. The first round of a case was the slowest, by up to half, and we did not find out why.

| | 87bffacd | nginx and curl | the bar | without the overlap | without one other change |
|---|---|---|---|---|---|
| `one` | 6.23 (3.01 to 6.70); 1.9, 1.5 | 4.65; 1.7, 1.3 | met, at 1.34; CPU 1.1 and 1.2 | 3.92 | hashing on one core: 5.75; 2.1, 1.7 |
| `four` | 8.78 (8.51 to 9.16); 1.7, 1.6 | 10.77; 2.0, 0.8 | **missed,** at 1.50 of libtorrent's 5.85 | 8.70 | |
| `long` | 5.03 (2.48 to 5.54); 2.0, 1.7 | | met, with no margin | 4.13 | the receipt: 4.53. The start-up: 5.26, so no gain was seen |
| `lan` | 5.18 (2.75 to 5.42); 2.0, 1.8 | 4.58; 1.7, 1.3 | met, at 1.13 | 3.81 | whole batches: 4.25 |

### Home links

All 27 trials of `go run ./lab/household -program PROGRAM` ran once for each version. Every rate was within 1% or 0.1 Mbit/s, and both versions missed the same bars. `home-links` ran once, on kernel links with seed 211.

| | 9144a3cb | a241e92d |
|---|---|---|
| `up-call`: Mbit/s, and ms added at p50 and p95 | 16.2; 12, 20 | 16.2; 11, 24 |
| `down-call` | 253; 11, 18 | 252; 12, 21 |
| `both-call`, down | 250; 25, 52 | 250; 22, 53 |
| `gigabit-down` and `gigabit-up` | 827, 796 | 831, 803 |
| `slice`, seconds | 4.7 | 4.7 |
| `home-links`: p99 and mean excess, seconds | 59.2, 32.2 | 55.7, 30.4 |
| its ms added at p50 and p95 | 9, 29 | 10, 33 |

## Each change by itself

Builds without one change each ran in the first run too, but rounds of one build differed by up to 30%, which hid the small changes. So most rows give what the trace showed.

| change | what it removes | evidence |
|---|---|---|
| hashing on one core | package blake3 woke three goroutines for each chunk | `lan`: 2.46 and 2.09 s for a GB without, 2.20 and 1.83 with |
| a receipt after 128 chunks | once all was asked for, no ask carried a receipt, so the source stopped at its window of 512 | a stop of 0.6 s near the end, in three of four pulls at 30 ms |
| the governor's start-up | averaged rates doubled only every 0.1 s | from the first bytes to 2 Gbit/s took 0.7 s, and takes 0.4 |
| a lane as soon as a span has proved fast | up to 0.2 s on QUIC | not measurable by itself |
| an idle pull plans at once | up to 0.25 s before the first dial | in about half of the pulls |
| the overlap | one goroutine did all of an end's work | `one`: 3.77 (3.66 to 4.05) without, 3.88 (3.74 to 4.85) with. `lan`: nothing, which led to the next row |
| whole batches (b7e258ee) | on a LAN they were sized by the idle uplink, so each had one chunk and none overlapped. Elsewhere odd chunks were asked for | chunks in a message: 1 and then 6.8 in `lan`, 3.5 and then 4.5 in `one` |

### The start-up

In the governor's test world, on links of 60 to 1,000 Mbit/s and 2 to 100 ms, these were the means.

| | ms until 85% full, without and with | the longest queue, ms |
|---|---|---|
| down, one sender | 392, 304 | 103, 103 |
| down, four senders | 229, 200 | 217, 222 |
| up, one receiver | 783, 671 | 77, 87 |
| up, four receivers | 775, 679 | 73, 97 |

So a fast uplink's first queue is 10 to 25 ms longer, once in a node's run. Links below 40 Mbit/s are not affected. At 5 Gbit/s and 2 ms the ramp fell from 600 to 300 ms.

- **Raising the controller's own rate** was the first try. With four senders it overflowed a buffer of 250 ms, and one link then carried 0.55 of its rate, not 0.91. A separate rate that lapses at the first queue does not stay too high.
- **Giving every sender the fastest one's rate** overshot too. They now share the sum.

### A lane that fails under loss

With CUBIC and 3.3% loss, each try of a lane lost its last packets, and the whole stream waited 0.2 s or more for TCP's timeout. A lane's timeout is now 50 ms, where Linux allows it.
Over 1.4 GB, medians of five were 1.13 Gbit/s before, 1.33 now, and 1.49 for a build that never tries. The tries grow rarer, so a longer transfer loses less.

## What failed, and wrong guesses

- **Letting the kernel queue 1 MiB, not 128 KiB,** gave 4.75 for 5.00 in `one`, 3.90 for 4.18 in `lan`, and the same in `long`.
- **Writes of 256 KiB** with that saved 15% of the sender's CPU in `lan`, and gained no speed while batches had one chunk.
- **Reno in place of BBR** gave 5.34 in `one` and 4.01 in `lan`. That is near the noise, and Reno fails under loss.
- We expected copies and the scheduler to matter. They are 6% together.

## What to do next

1. On a LAN, hand large batches to the kernel 256 KiB at a time, with a queue of 1 MiB. With whole batches a trial of that gave 6.39 (4.40 to 6.56) for 5.18.
2. `four` needs a sixth to a quarter less CPU, and nginx itself has only 1.8 to 2.1 times libtorrent's speed. Go's AES-GCM does not use VAES, and a holder hashes all that it sends.
3. At 30 ms the rate falls for 0.4 s while new lanes start slowly. QUIC could carry on meanwhile.
4. A new downlink with four fast senders overshoots by 200 ms in the test world, with or without the start-up.
