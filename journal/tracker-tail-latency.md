# What makes a tracker's slowest lookups slow

**Decision.** A tracker keeps one goroutine that reads its socket and answers. That goroutine no longer waits for a plan, and idle chatters send half as many heartbeats.
This stands. Several workers lost (69103db4). [Run alternately with the old code](#old-and-new-on-one-machine), it halves p99, from 40 ms to 18, and recovers from a pause as quickly.
**The bars are still not met on every machine.** On 32 cores, one run of three took 1.51 cores against a bar of 1.5. On 8 cores shared with the crowd, p99 was under 50 ms in three runs of four, and back within 10 s of a pause in one of four.

## The problem

With [datagram sessions](datagram-sessions.md), p99 was 39, 38 and 52 ms against a bar of 50, and one lookup failed. We blamed the single reader.
This time we measured how long each packet waited in the socket, and how long each part of a tick held the index's lock.

## The roofline

This is a profile of `make load-test` at c40e9a8, on a quiet virtual machine of 8 cores. The tracker received 22,800 packets a second, and p99 was 35 ms.

| | µs for each packet | cores |
|---|---|---|
| the reader: `recvmmsg`, 8 packets at a time | 1.5 | |
| the reader: finding the session, decoding, rate limits | 6.1 | |
| the reader: the index | 10.6 | |
| the reader: encoding the answer | 2.9 | |
| the reader: ChaCha20-Poly1305, both ways | 1.4 | |
| **the reader in all** | **22.5** | **0.52** |
| the sender, nearly all in `sendmsg` | 13 | 0.30 |
| the garbage collector | | 0.13 |
| planning and housekeeping | | 0.04 |

So that machine's limit was 44,000 packets a second. A slower one reached 30,000, and those of 4 cores that also ran a tunnel 13,000 to 27,000. The reader's profile is flat, and most of it is missed caches:
a lookup reads some 70 peers, and takes 10 µs in a benchmark but 28 µs in the running tracker.

On a quiet machine the reader is half idle, and the tail came from stalls. A plan held the lock for up to 35 ms, and 3% of the time in all. A collection marks for 280 ms in every 4 s,
and meanwhile the reader's and the sender's sleeps of 1 ms last up to 18 ms.

## What each change gains by itself

Machines differ by more than these changes do. So one tracker and one crowd switched between the variants every 10 s, three or four times each. The second row is the base of the rows below it.

| 5,400 lookups a second | p99 | p99 of each turn | packets that waited 16 ms or more | cores | |
|---|---|---|---|---|---|
| as before | 55 ms | 48, 48, 75 | 5.5% | 1.33 | |
| queries are answered during a plan | 38 ms | 41, 42, 25 | 1.8% | 1.34 | kept |
| and idle chatters skip every second heartbeat | 29 ms | 38, 31, 26, 17 | 0.4% | 1.28 | kept |
| or two workers share the requests | 346 ms | 57, 278, 794 | 31% | 1.48 | lost |
| or three | 75 ms | 43, 63, 313 | 11% | 1.60 | lost |

**Answering during a plan** needs no copy of the index. Queries change nothing that the planner reads, and reports wait in a list until it is done (`Tracker.survey`).
`Status` and the choice of whom to audit run the same way. After a restart, that choice had held the lock for 7 to 17 ms in every tick.

**Skipped heartbeats** take away 15% of the packets. Donors and seeds skip none, and the 15 s of silence after which a chatter is not named is unchanged, so no death is noticed later.
The cost is [slack](#what-less-slack-costs): an idle chatter and its tracker now have 5 s to spare, where they had 10. In a swarm of over 5,000 peers, such a chatter also hears of a new catalogue up to 5 s later.

These changes were not measured in turns:

| change | why | what it gains by itself |
|---|---|---|
| A peer's slices take two bytes each, not four | Those lists were 101 MB of a heap of 414. | Peak memory was 631 and 634 MB, against 673 MB. No other change saves memory. |
| The assured handshakes are used last | Audits used them all up, so 50 ms of backlog turned a newcomer away, and its first lookup failed. We caught one such lookup in the act. | No lookup failed in four runs, against one in each of two runs of four before. Its test fails without it. |
| A pause puts off routine audits | After a minute's pause, the tracker's limits allowed over three times its usual audits for 24 s. | Its test fails without it. No gain shows in the runs below. |
| A cookie does not expire during a pause | A newcomer whose first request waited out the pause lost its session. That fits the one peer dropped below, but we did not catch it in the act. | Its test fails without it. It came after the runs below. |
| A session knows whether it is its peer's current one | Each message looked that up in a map. | That was 5% of the reader's profile. |

## Old and new on one machine

We ran c40e9a8 and 5ed0f77a on an otherwise idle machine of 32 cores, alternately, three times each and the old one first. These are all the runs, in their order.
Each commit had its own crowd, and we measured for 60 s instead of the usual 120.

    load run -program bin/kestrel -for 60s -pause 60s

| 50,000 peers | old, at c40e9a8 | new, at 5ed0f77a | bar |
|---|---|---|---|
| p99 lookup | 38.4, **57.0**, 39.9 ms | 18.1, 17.7, 22.5 ms | 50 ms |
| p99.9 | 59, 319, 105 ms | 30, 29, 32 ms | |
| the slowest lookup | 284, 859, 313 ms | 49, 39, 61 ms | |
| cores | 1.44, 1.46, 1.41 | 1.37, 1.38, **1.51** | 1.5 |
| peak memory before the pause | 673, 668, 668 MB | 621, 623, 625 MB | 700 MB |
| lookups that failed before the pause | 0, 0, 0 | 0, 0, 0 | 0 |
| peers dropped by the pause | 0, 0, 0 | 0, 0, 0 | 0 |
| p99 is under 50 ms again after | 5, 6, 8 s | 5, 6, 6 s | 10 s |
| every lookup is served again after | 10, 9, 13 s | 8, 8, 7 s | |

The machine was a virtual one. Its processors waited for the host's for 263 s in all during the third new run, and for 9 to 31 s during each of the others. That may be why that run took more CPU.

So the changes together halve p99 and save 45 MB. They show no clear change in CPU, or in how soon p99 recovers from a pause.
We did not compare overload on one core, restarts, or six trackers, so a loss in those is not ruled out.

## What less slack costs

We worked this out from the code, and did not measure it. An idle chatter now speaks every 10 s, and each end stops relying on the other after 15 s of silence.

**One or two lost datagrams, or a short pause, cannot end a session.** Silence does not end one. The lease does, after 180 s, and so does a move to TCP, after 30 s in which UDP is silent and TCP works.
Each can now come 5 s sooner after a fault begins, so the shortest fault that can end a session lasts 170 s, or 20 s if it blocks only UDP.

Nor do two losses normally cause silence. With a round trip of 50 ms, a heartbeat is sent five times within its 5 s of slack. Only on a path whose retransmission timeout is near its limit of 2.5 s can two losses in a row be enough.

What is new is that **an outage of 5 to 10 s can count as silence.** One of 7 s does so for about a fifth of idle chatters, and one of 10 s for half. Until a retransmission gets through, up to about 3 s after the outage:

- The tracker declines calls to the chatter. It also stops naming the chatter as a source, unless the tracker itself was stalled.
- The chatter does not rely on that tracker. In a swarm of over three trackers, it also connects to spares if both of its trackers are silent, which costs handshakes.

The tracker forgets none of the chatter's slices, and donors and seeds are not affected. We kept the change, because it takes away 15% of a tracker's packets.

## The bars on smaller machines

Each run had a virtual machine of 8 cores, which the tracker shared with its crowd. The first was before the pause put off audits, and the other three were at 30eed720.

    load run -program bin/kestrel -pause 60s -restarts 5 -overload    # the first
    load run -program bin/kestrel -pause 60s                          # the others

| 50,000 peers | first run | second | third | fourth | bar |
|---|---|---|---|---|---|
| p99 lookup | 36 ms | 29 ms | 49 ms | **83 ms** | 50 ms |
| cores | 1.25 | 1.27 | **1.53** | **1.59** | 1.5 |
| peak memory | 634 MB | 631 MB | 659 MB | **954 MB** | 700 MB |
| lookups that failed | 0 | 0 | 0 | 0 | 0 |
| peers dropped by the pause | 0 | **1** | 0 | 0 | 0 |
| p99 is under 50 ms again after | **16 s** | 6 s | **15 s** | **15 s** | 10 s |
| caught up after five restarts, with no order before | 26, 25, 26, 25, 29 s | | | | 45 s |
| share of its best on one core | **64%** | | | | 80% |

The fourth machine had no idle time for a minute while the crowd joined, and its peak of memory is probably from then. The third ran out too, for a shorter time.
In the first run, other guests took 1.4 cores during the last step of the overload, and 0.1 during the best one.

**These are no better than the runs at 520ac10, and recovery from the pause is worse.** We think that the machines were slower, since the paired turns above show a gain, and the same program took from 1.25 to 1.59 cores.
But we ran the old code only once (35 ms, 1.18 cores, one failed lookup, back 5 s after the pause), on another machine, and the paired turns had no pause.
The later [runs on one machine](#old-and-new-on-one-machine) show no loss after a pause, though they do not cover a machine as short of cores as these.

## What lost, and wrong guesses

- **That more readers would give up to 1.6 times as much.** At 10,800 lookups a second, one reader handled 30,000 packets a second, and two or three workers handled 20,000.
  They meet at the index's lock, and we think that each wait costs more than a request does, because a virtual machine is slow to wake a thread. Queries would have to stop writing to the index first.
- **That the reader's speed set the tail.** It does only on a slow machine. We had dismissed the lock because the reader spent only 3 to 5% of its time waiting for it. But p99 is decided by the worst 1%.
- **`sendmmsg`** was not tried. It saves only the entry to the kernel, and the sender is not the limit.
- **Reading a draw's peers in one short loop,** so that the misses overlap, left the reader busy for 0.62 of the time instead of 0.70 in one set of turns, and 0.54 instead of 0.53 in another.
- **Sleeping in `nanosleep`,** to be clear of the collector, gave 18 ms instead of 23 in one quiet turn, and nothing in four busy ones.
- **Huge pages** (`MADV_COLLAPSE` on the heap) cut the reader's busy time by about an eighth, and raised memory from 751 to 873 MB.

One burst is still there. Each peer asks for a dial-back every ten minutes, so a minute's pause saves up 5,000 of them. The load test ends too early to show that.

## Restarts and overload, on an idle machine

This is one run at 76b28b73, on 32 otherwise idle cores.

    go run ./lab/load run -program bin/kestrel -for 30s -restarts 5 -overload

The p99 was 19.6 ms, on 0.99 cores and 614 MB. All five restarts had caught up after 25 s, with no order before that.
On one core the tracker served 9,278 lookups a second at best, and 6,528 when it was offered 50,000. That is **70% of its best, against a bar of 80%**, and 4 peers were dropped.
With the 64% above, both runs of this code miss that bar. The code before it gave from 48 to 100%.
