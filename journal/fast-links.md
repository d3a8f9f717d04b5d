# A TCP lane beside a fast QUIC connection

**Decision.** A QUIC connection that is fast, on a short path, gets a TCP connection beside it, its *lane*. The sender moves the stream to the lane and back between two writes.
The governor paces both, and its probes stay on UDP. Every other connection keeps to QUIC, so **a long or a punched path is as slow and as costly as before.**

## The problem

Between two network namespaces on four quiet cores, a pull stopped at 1.6 Gbit/s where nginx and curl reached 6.9, and it took six times their CPU. More holders did not help.
Loopback had hidden that, since it uses TCP. `scripts/fast-links.sh` shows it, beside nginx and curl in the same rounds.

## The roofline

These are CPU seconds for a GB, from an earlier study on quiet cores.

| AES-GCM | BLAKE3 | a cached read | a write | TCP | the floor, down and up | QUIC at 9144a3cb |
|---|---|---|---|---|---|---|
| 0.19 | 0.21 | 0.18 | 0.35 | 0.12 | 0.85 and 0.7 | 6.9 and 5.7 |

One goroutine reads, verifies and writes all that a connection brings, so a connection can reach 9.4 Gbit/s. curl verifies nothing, so 0.8 of its speed is about the most without a second goroutine.
Of QUIC's seconds, 3.6 and 2.7 go to work for each packet and to copies, mostly inside the library. In that study no small patch took it past 2.5 Gbit/s. So we built the TCP side first.

## The design

| choice | instead of | why |
|---|---|---|
| a lane inside the transport | dialling again over TCP | the scheduler keeps its neighbour and its requests, the governor keeps its limits, and going back costs two bytes |
| | a second connection that the scheduler knows of | hashes must come before their chunks, and two connections have no common order |
| marks in the stream that say where it goes on | numbered pieces | the reader follows one carrier at a time, so nothing is put back in order, and no memory is needed for that |
| probes stay on UDP | probes in the TCP stream | there they wait behind whatever the receiver has yet to verify, which looks like a full link |
| try the lane, and watch TCP's window | first ask whether QUIC loses packets | at its limit QUIC drops packets in its own queue, so the paths that need a lane most would look lossy |
| round trips of up to 10 ms | any path | with default buffers TCP gave 0.67 Gbit/s at 30 ms, so it passes QUIC only below about 12 ms. It also starts slowly after each pause, and chats are all pauses |
| frames on every QUIC exchange | only on short paths | a handshake's round trip includes the pauses of two busy readers. A frame costs 2 bytes for a burst of at least 2,800 |
| close a connection whose lane stalls | keep what was sent, and repeat it over QUIC | that needs megabytes for each lane, and the scheduler already asks again |

The middle column was reasoned about, and not built. The bounds of 250 Mbit/s and 10 ms have not been swept.

## Results

All figures below are from four cores of a machine whose load was 150 to 400, with the benchmark at `nice -10`. There HTTPS had half of its quiet speed, on twice its quiet CPU.
So compare only within a row, and trust CPU more than speed. Each cell is the median of three alternating rounds: Gbit/s, and then CPU seconds for a GB, down and up.
A rate includes the start of the process and the governor's ramp, which weigh more in the smaller runs. *Before* is ffcca56c, and *after* 13704261.

| `scripts/fast-links.sh` | GB | before | after | nginx and curl | the bar |
|---|---|---|---|---|---|
| `one` | 2.7 | 0.62; 10.2, 8.9 | 2.25; 2.9, 2.4 | 3.13; 2.2, 1.8 | 0.8 of their speed: **missed,** at 0.72. Twice their CPU: met, at 1.3 |
| `four` | 1.05 | 0.84; 10.0, 10.1 | 2.90; 3.1, 3.0 | 5.18; 2.5, 1.4 | twice libtorrent's speed, which we did not run |
| `lan` | 1.05 | 0.49; 10.6, 9.8 | 1.79; 3.0, 2.4 | 2.82; 2.4, 1.8 | their speed: **missed,** at 0.63 |
| `lossy`, with BBR | 0.7 | 0.63; 9.8, 8.9 | 1.94; 3.1, 2.5 | 2.78; 2.3, 1.9 | |
| `no-udp` | 0.7 | 1.11; 3.3, 4.7 | 1.32; 3.0, 2.5 | 3.20; 2.3, 2.0 | |
| `no-tcp` | 1.05 | 0.58; 10.7, 9.6 | 0.59; 10.4, 9.9 | 3.25; 2.2, 1.9 | |

The worst round of `four` was 2.10; 5.0, 4.8. We did not find out why; its CPU suggests that some of it went over QUIC. With 9144a3cb at either end, a pull was whole, and kept to QUIC.
The bar of 5 Gbit/s at 30 ms is **missed** by design, and was not measured, since this kernel has no netem.

To see a lane fail, we forced CUBIC and dropped 3.3% of packets. The CPU was then QUIC's, 10.4 and 9.2, so the stream did go back. It ran at 0.59 and 0.43 Gbit/s, where the build before had 0.74 and 0.51.
That is within this machine's noise, but both rounds were slower, so the failed tries may cost up to a fifth in the first ten seconds on such a path.

### Home links

Five trials of `go run ./lab/household -program PROGRAM -seconds 12`, one run each, on the same busy cores. We did not run the others, `make hostile` or `home-links`.

| | before | after |
|---|---|---|
| `up-call`: Mbit/s, and ms added at p50 and p95 | 14.6; 14, 34 | 14.4; 14, 34 |
| `down-call` | 223; 13, 31 | 222; 12, 22 |
| `up-call-no-udp` | 12.2; 11, 31 | 12.2; 11, 43 |
| `down-call-shallow`: Mbit/s, and the call's loss | 71; 0.1% | 66; 0.3% |
| `slice`: seconds, which both miss the bar of 3 here | 4.7 | 4.8 |

### Each change by itself

| change | case | without | with | |
|---|---|---|---|---|
| the lane, with the next row's change (c0d0a949) | `one` | 0.62; 10.2, 8.9 | 2.24; 2.8, 2.5 | kept |
| four TLS records in one system call, and no new buffer for each frame (with the next row's change) | `no-udp` | 1.11; 3.3, 4.7 | 1.32; 3.0, 2.5 | kept |
| chunks are read straight into their frame (13704261) | `one` | 2.24; 2.8, 2.52 | 2.25; 2.9, 2.43 | kept: less CPU up in all three rounds, and one buffer of up to 2 MiB where there were two |
| a second goroutine verifies and writes | `one` | 2.25; 2.86, 2.43 | 2.30; 2.70, 2.30 | not kept |
| back-pressure in place of the UDP reader's sleep (76459b20) | `no-tcp` | 0.59; 10.4, 9.9 | 0.54; 11.0, 10.0 | removed |

## What failed, and wrong guesses

- **Back-pressure for QUIC gained nothing here.** The reader sleeps for 200 µs after 160 packets, which lasts 1.1 ms. The trial wakes it as soon as the connections have caught up. But starved cores never reached the rate
  at which the sleep binds, so this is no verdict on quiet ones. It could not lower the work for each packet in any case. Whole batches and several sockets were not built.
- **The second goroutine** was a throwaway. It lets control messages overtake chunks, and holds three more frames for each peer. Its speed was level, so we did not finish it.
- **We expected a writer's buffers to be too large for the cache.** They are at most 2 MiB, and all of the sender's copies in Go were 9% of its CPU.
- **At first only the end that saw a stall stopped writing to lanes.** The other end then took the next one. Now the end that saw it refuses the lane, for both directions.
- **A writer that never reads never takes its lane,** since the peer's mark is in the stream. The exchange always reads.

In a profile of c0d0a949 each end spent 24% on AES and BLAKE3, and 15 to 20% on waking and switching threads. No other function of the program, apart from copying, reached 1%.

## What to do next

1. **Measure on quiet cores,** with `LAYERS=24`, and run `make household` and `home-links` there. Their round trips are over 10 ms, so only the frames and the gathered records should touch them.
2. **Several lanes for long paths.** Eight would pass 5 Gbit/s at 30 ms with default buffers. A mark would name the next lane, and the writer would take them in turn. It needs a bound on the kernel's memory for a node's lanes,
   a grace for slow start, and a threshold above a gigabit so that homes keep to QUIC. It also needs a test link that can delay 10 Gbit/s.
3. **The ramp.** A new downlink starts at 50 Mbit/s, and needs seven doublings to reach 6 Gbit/s. We guess that this is much of the gap to nginx in short pulls, and have not timed it.
4. **Fewer wake-ups:** bursts of more than 64 kB on a lane, more than 128 KiB unsent, and the second goroutine with control messages kept in order.
5. **TCP where UDP is blocked** has a lane's CPU and only 0.6 of its speed. We suspect the probes in its stream.
6. **QUIC's own cost,** for punched paths. The fork is still needed for them and for lossy paths, and a halted handshake still [holds a full queue](bugs/halted-handshake-holds-a-full-queue.md).
7. A sender on macOS or Windows takes no lane, since `tcpStateOf` reads only Linux's counters.
