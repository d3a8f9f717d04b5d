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

## All of `release-night`

One run of seed 7630, with no profile and with errors in the rates, just after [five rules were deleted](rules-that-stopped-paying.md) and before a seed pushed new models:

    kestrel-lab sweep --no-profile --progress scenarios/release-night.yaml --seed 7630

| | simulated | perfect | ratio |
|---|--:|--:|--:|
| p99 excess, s | 127.5 | 90.8 | 1.40, where the aim is 1.35 |
| mean excess, s | 40.3 | 23.2 | 1.74 |

No turn failed. It took 28 minutes on five cores that were shared with other work, and 1.5 GB of live heap. At the peak, dialable uplinks were 99% busy, and a fifth of those behind NAT idled.
The perfect swarm's p99 varies a great deal with the seed: 59 s on seed 21, and over 300 on seed 7601. So one seed's ratio says little about another's.
