# The simulation runs on all cores

**Decision.** Each simulated host has its own clock and its own heap of events. All hosts run side by side through windows of 10 ms, which is the quickest path between two of them,
and only the sharing of the links and the world's own events are serial. The result is the same on any number of cores. What each turn needs still comes from the real engine. This stands.

**Problem.** A release to 10,000 people needed about ten hours of one core, so the policy was tuned on a fifth of a tenth of it, where other things decide p99.

## Why the cores cannot change the result

A heap is ordered by time, then by the event's author, then by that author's own count. So it does not matter when a posting from another core lands. The rest is four rules, at the top of `lab/sim/window.go`.
Three things had reached from one host into another, and became requests that run between windows: a witness's proof of its copy, whether a peer has a stream to a tracker, and a process's own exit.

## Options

| | |
|---|---|
| a tick's schedulers in parallel | They are 60% of the time, so it could gain 2.5 times at most. [Not tried](simulation-speed.md). |
| hosts dealt to fixed shards, each with a timing wheel | The seed and the trackers are far heavier than other hosts, and the load moves as the crowd arrives. Not tried. |
| **a heap for each host, and cores that take hosts from a counter** | Chosen. |
| barriers that spin | They would crawl on a shared machine. Goroutines are started for each phase instead, and only as many as have work. |

`flat-machines` on five seeds had sums of 413 s (p99) and 168 s (mean) with the one timing wheel, and has 416 and 169.

## What each turn needs

We expected to need a second way to draw needs, straight from the routing law and with no engine, and a trial did so. But the engine's arithmetic was not the cost. Each turn read every slice again, as it must
on a real store, and the reference made a system call for each. The reference now reads a slice once. The 20,000 turns of `target` take 49 s of processor time, the picks are exactly those of the lab, and there is no second router to keep right.

## Where the time goes

The first 300 s of `release-night`, on five cores that had other work too: 662 s of processor time in 198 s. Of that, 92% is hosts' own windows, 2.4% is sending, and 0.5% is the serial sharing of the links.
We had feared that the sharing would need to be parallel too. The scheduler's plans are 47%. Its largest single cost is the map of each neighbour's unfinished slices, which `survey` reads: 9%, and 14% in the first 40 s of `target`.
We left that, since the whole scheduler is 4% of a real node's processor time.

## On 32 cores

We thought that the sharing of the links was too small to matter. At the target's size it was 2.6% of all processor time, which is as much as 32 cores need for the rest. It has up to 30 rounds in a step, and a claim lasts for eight.

| change | effect |
|---|---|
| ports in one array | None. The cost was not the distance between them, but that other cores had just read or written them. |
| the sharer has arrays of its own, which hosts fill and read side by side | It adds a third parallel phase to each step. At 700 chats that cancels the gain. We have no pair of runs at the peak. |
| the explainer looks at a chat's neighbours first | It was 3 to 5% of processor time. |
| the perfect swarm sorts by a stored rank | None shows. A new seed of the target still takes 20 s to prepare. |
| loops that keep idle cores awake | Half the speed. The 32 cores were probably 16 with two threads each. |

Each left every result the same to the last digit. Between 200 and 400 s the target ran at 62 to 68 GB a second, on 17 of 32 cores, against 25 to 35 on a machine of eight. That is about 55 minutes for its 183 TB, by extrapolation: **no run has reached the end.** Two runs side by side made 45 to 60 each.
A later try made 55 GB a second on 14 cores, and under 30 once the machine lost a fifth of its time to other guests, since every barrier waits for the slowest core. Machines of eight made 20 to 28.
The live heap peaks at 10.7 GB, so leave `GOGC` alone on a machine of 64 GB.
A step of 700 chats took 8 ms. Of that, the hosts' work over 32 cores was 1.6 ms, but their phase took 4, since the slowest host took 2 to 3. Sharing took 2.2, sending 0.9, and looking on 0.9.

What stands in the way is 5 GB for each second of a core. The scheduler is three quarters of that, and no function has over 4% to itself. After that come the barriers, and the sharer's rounds, which could be parallel if they added up whole numbers.

## The model of an uplink

A batch that overtakes is served first, and those behind it were cut to what it was *expected* to leave. The real pacer gives them whatever it does leave. In a fifth of `launch-night`, uplinks idled for 5% of the time in which they were cutting,
which was 3% of all that they carried. The sharer now hands that out. Together with a seed's real limit of 4,000 connections, it took the target's 200th worst turn from 77.8 s to 69.7.
We checked the model against the pacer's code, and not against a crowd on packets.

## All of `release-night`

One run of seed 7630, with no profile and with errors in the rates, just after [five rules were deleted](rules-that-stopped-paying.md) and before a seed pushed new models:

    kestrel-lab sweep --no-profile --progress scenarios/release-night.yaml --seed 7630

| | simulated | perfect | ratio |
|---|--:|--:|--:|
| p99 excess, s | 127.5 | 90.8 | 1.40, where the aim is 1.35 |
| mean excess, s | 40.3 | 23.2 | 1.74 |

No turn failed. It took 28 minutes on five cores that were shared with other work, and 1.5 GB of live heap. At the peak, dialable uplinks were 99% busy, and a fifth of those behind NAT idled.
The perfect swarm's p99 varies a great deal with the seed: 59 s on seed 21, and over 300 on seed 7601. So one seed's ratio says little about another's.
