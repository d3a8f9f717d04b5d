# Emulated links: one fluid arbiter, and bytes held at the receiver

**Decision.** One arbiter in the lab's runner shares out every emulated link as if bytes were a fluid, and the bytes wait in the receiver's socket until they are due. This stands.

## The problem

Every figure of the lab rests on the links, so they must neither flatter nor punish. Each direction is shared equally among the
connections that have bytes waiting; a share that one cannot use must go to the others; a lone transfer must not be serialised twice;
and a chatter must be able to hold its whole downlink for minutes, on a machine whose timers are late. The nodes are thousands of
processes that the lab stops and kills at any instruction, and the whole must cost little.

## Who decides when a frame arrives

The first two were rejected by arithmetic, and never built.

| option | why not, or why |
|---|---|
| Each link has a "busy until" time in shared memory, and a sender reserves its frame on both. | That is first come, first served. A 60-byte request would wait behind another connection's chunk: 210 ms on a 10 Mbit/s uplink. Reserving in 5 ms pieces cures that, at forty wake-ups a chunk. |
| Each sender divides a link's rate by a shared count of its connections. | A share that is limited at its far end is wasted, and a stopped process keeps its share for ever. |
| **One arbiter, in the runner, steps all links as a fluid.** | It is exactly max-min fair, and nodes hold nothing: they only append to a ring of their own. The price is a thread that must keep up, and a wake-up that it must send. |

A step shares *bytes*, not rates, over all the time since the step before, so a late step loses nothing. With steps up to 40 ms late, a
downlink fed by four uplinks carries over 99.9% of its rate for five minutes (`TestLateStepsCostNoCapacity`). Among real processes the
fullest downlink measured 1.01 of its rate over 10 s, the excess being frames that straddle the window's start. A step with 9,000 busy
connections takes 1.8 ms of its 4 (`go test -run - -bench Step ./lab/link`).

## Where the bytes wait

At the sender, they would cost a copy and a goroutine to write them, the real transport's time would add to the emulated delay, and
a close would have to linger. At the receiver they can simply lie in the socket, and the stream needs no headers of ours: the arbiter says
"read up to byte N". At real size the socket is too small for that, and a goroutine reads ahead.

## What a frame costs

`go test -run - -bench Load -benchtime 4x ./lab/link -nodes 500` starts bare processes, a link and a TLS connection and
nothing else. A fifth of them fetch, and answer each frame with a request. The figure is all CPU, the arbiter's included, for one
frame and its request. The machine was a 32-core virtual one that was running other work.

| | nodes | frames/s | CPU a frame | of that, the runner | lag |
|---|---|---|---|---|---|
| first version (f1a436e) | 3,000 | 80,700 | 426 µs | 52 µs | 94 ms: void |
| first version | 1,000 | 32,600 | 356 µs | 53 µs | 23 ms |
| first version, two runs | 500 | 16,500 | 491, 472 µs | 95, 93 µs | 11, 20 ms |
| **muffled (8411df5)**, two runs | 500 | 16,500 | **442, 415 µs** | 100, 93 µs | 8, 8 ms |
| muffled | 1,000 | 32,300 | 333 µs | 71 µs | 20 ms |
| muffled, 4 chunks a frame | 500 | 4,100 | 669 µs, or 167 a chunk | 220 µs | 5 ms |

Our guess had been about 100 µs, from five wake-ups of 20 µs. It was wrong because every process wakes with cold caches: one write to a TCP
socket took 37 µs. In a profile of the first version, about a third was the emulation. The rest was sockets, TLS and Go's
monitor thread, which any emulation would pay.

Bytes reached the socket before they were due, and woke the receiver for nothing. Raising the socket's low-water mark silences that, and
the bell's pipe need not be read at each ring. Together these cut context switches by 21% and CPU by 11%.

**The aim of 100,000 frames a second on 32 cores is missed**, and no emulation could meet it: 230 µs a frame is 23 cores before
the product has done anything. 100,000 *chunks* a second needs about four of them in a frame, which is why the exchange sends batches.
