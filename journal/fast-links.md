# A TCP lane beside a fast QUIC connection

**Decision.** A QUIC connection that is fast, on a short path, gets a TCP connection beside it, its *lane*. The sender moves the stream to the lane and back between two writes.
The governor paces both, and its probes stay on UDP. A long path gets [several lanes](#long-paths). **A punched path keeps to QUIC, which is [only a little cheaper](#whole-batches-through-quic) than before.**
[A later page](fast-link-limits.md) has the present figures.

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
| one lane only for round trips of up to 10 ms | any path | with default buffers TCP gave 0.67 Gbit/s at 30 ms, so it passes QUIC only below about 12 ms. It also starts slowly after each pause, and chats are all pauses |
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
  at which the sleep binds, so this is no verdict on quiet ones. It could not lower the work for each packet in any case.
- **The second goroutine** was a throwaway. It lets control messages overtake chunks, and holds three more frames for each peer. Its speed was level, so we did not finish it.
- **We expected a writer's buffers to be too large for the cache.** They are at most 2 MiB, and all of the sender's copies in Go were 9% of its CPU.
- **At first only the end that saw a stall stopped writing to lanes.** The other end then took the next one. Now the end that saw it refuses the lane, for both directions.
- **A writer that never reads never takes its lane,** since the peer's mark is in the stream. The exchange always reads.

In a profile of c0d0a949 each end spent 24% on AES and BLAKE3, and 15 to 20% on waking and switching threads. No other function of the program, apart from copying, reached 1%.

## Long paths

The figures from here on are from four cores of a virtual machine that lost 10 to 25% of their time to its host. HTTPS had 2.5 to 4.2 Gbit/s there, and not 6.9. Each is one run unless it says otherwise.

The system's buffers hold one TCP connection to 0.7 Gbit/s at 30 ms. So above 500 Mbit/s a connection gets a lane for each 2.5 ms, and both ends move on to the next lane after every 32 KiB. That needs no mark and no reordering.
`lab/cable` delays the packets, on the same four cores.

| `scripts/fast-links.sh long` | Gbit/s | CPU seconds for a GB, down and up |
|---|---|---|
| QUIC alone, 1.05 GB | 0.43 | 13.9, 12.2 |
| nginx and curl, 1.05 GB | 0.73 | 2.8, 3.2 |
| 13 lanes under BBR (1ba563d1) | about 0.25 while on the lanes | |
| **13 lanes under Reno,** 2.7 GB, with the overlap below | 2.06, and about 2.6 after a ramp of 2.5 s | 3.4, 3.0 |

The bar of 5 is **missed.** After the ramp the windows allowed over 10 Gbit/s and the governor 6 to 9, and a short path was no faster, so we take the cores for the limit.

- **BBR was a wrong guess.** Lanes that take turns all go at the pace of the slowest, and their windows stopped growing. The governor sets the rate anyway, and a lane that loses packets is left, so Reno is enough.
- **The first threshold was a gigabit,** to keep homes on QUIC. On these cores QUIC never got there, so the machines that need lanes most would have had none.

## Whole batches through QUIC

The socket's reader now counts each connection's queue, and waits only while one is full. It also has the kernel join a fast sender's packets.

| `no-tcp`, 3.4 GB | Gbit/s | CPU down, up | |
|---|---|---|---|
| before | 0.37 | 15.0, 13.2 | |
| back-pressure (b9fb8443) | 0.33 | 15.2, 13.8 | kept, since the same count [bounds a handshake](bugs/halted-handshake-holds-a-full-queue.md). It was also slower in two runs on one shared core |
| and joined reads (f7a6e6e9) | 0.37 | 12.9, 12.5 | kept. On one core they saved a quarter of the CPU |

So the lanes won, by a factor of four to five. These cores never reached the rate at which the old sleep binds. **Several sockets were not built:** they cannot help one connection, and a punch opens only one port.

Four trials of `go run ./lab/household -seconds 8`, before and after all of this:

| | before | after |
|---|---|---|
| `slice-punched`, seconds | 2.5 | 2.6 |
| `up-call`: Mbit/s, and ms added at p50 and p95 | 17.8; 14, 80 | 17.6; 17, 55 |
| `down-call` | 270; 14, 73 | 274; 13, 35 |
| `gigabit-down`, whose bar is 900 | 615 | 794 |

**The fork is still needed.** Upstream's 0.67.0 lets a program choose NewReno or Prague, but not supply its own. Prague needs ECN, and NewReno took [81 s for a slice at 2% loss](one-governor.md). We read its source, and did not run it.

**Overlapping the disk's work with the connection's,** at both ends and with messages kept in order (802f3474), took `one` from 2.10 to 2.33 Gbit/s beside nginx's 3.10, as medians of three.
That is 0.68 and 0.75 of nginx. It was ahead in every round, by 1 to 11%, but it doubles what a stalled peer holds, so it was removed. It [came back](fast-link-limits.md) with a bound on that memory.

## What to do next

1. **TCP where UDP is blocked** has a lane's CPU and only 0.6 of its speed. We suspected the probes in its stream, but [reading those apart from the weights](bonded-tcp.md#what-it-costs) gained nothing.
2. **QUIC's own cost,** for punched paths. Most of it is inside the library.
3. A sender on macOS or Windows takes no lane, since `tcpStateOf` reads only Linux's counters. A lane whose dial fails is not tried again, and keeps those after it out of use.
