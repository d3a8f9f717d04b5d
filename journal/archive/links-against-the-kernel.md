# The emulation against the kernel, and the rivals

**Decision.** We left the emulated links as they were, although kernel links were slower and we could not find out why.
This no longer stands: the gap was [explained later](../why-real-links-were-slower.md), and [calibrated links](../calibrated-links.md) model it.
The page also records how libtorrent was set up as a rival.

## The problem

The exchange is tuned on emulated links, whose connections get their whole share at once and never lose a packet. If real TCP told
another story, the tuning would be worthless. So `true-size` runs three ways, and the stalls should agree within 25%.

```sh
go build -o bin/ ./cmd/...
sed 's/^scale: 1$/scale: 1000/' scenarios/true-size.yaml > /tmp/scaled.yaml
sudo bin/kestrel-lab run scenarios/true-size.yaml --seed 101 --out /tmp/kernel --links kernel
bin/kestrel-lab run scenarios/true-size.yaml --seed 101 --out /tmp/emulated
bin/kestrel-lab run /tmp/scaled.yaml --seed 101 --out /tmp/scaled
```

## Results

Stall in seconds, one run each, with the product as of caf3a02 but in the last two rows. The last had an idle machine of 32 cores, and the rest six cores of a busy one. None was void, and no turn was wrong or failed.

| seed | p50: kernel | emulated | scale 1000 | p99: kernel | emulated | scale 1000 | first turns, p50: kernel | emulated | scale 1000 |
|---|---|---|---|---|---|---|---|---|---|
| 101 | 44.6 | 36.0 | 36.2 | 144.5 | 115.5 | 125.4 | 108.4 | 95.3 | 88.1 |
| 102 | 54.5 | 43.1 | 41.7 | 137.6 | 121.0 | 117.1 | 108.8 | 86.4 | 85.9 |
| 103 | 66.6 | 39.6 | 42.8 | 170.5 | 124.4 | 111.6 | 132.0 | 89.5 | 87.7 |
| 101, at 2148a6d | 71.3 | 52.5 | 32.8 | 154.7 | 116.0 | 107.5 | 107.9 | 81.7 | 74.8 |
| 101, at d664e5c | 53.3 | 45.4 | 30.4 | 163.8 | 118.3 | 111.4 | 108.0 | 82.6 | 83.5 |

**The bar is missed.** The kernel's median is 24%, 27%, 68%, 36% and 17% above that of the emulation at scale 1, and its p99 25%, 14%, 37%, 33% and 38%.
The two scales agree within 12% in every figure but the last two medians, where they are 60% and 49% apart.

Two things make the comparison noisy. Half of the 32 turns are first turns, so the median of all is the slowest second turn, one sample
from a tail. And routing depends on the weights, so another scale draws other slices. The median of the first turns is steadier, and we used it to look for the cause.

## Looking for the gap

We changed one thing at a time on the kernel's side, with seed 102. These were throw-away patches.

| | p50 | p99 | first turns, p50 | the seed's uplink from 10 s to 95 s, Mbit/s |
|---|---|---|---|---|
| emulated | 43.1 | 121.0 | 86.4 | |
| kernel | 54.5 | 137.6 | 108.8 | 166 |
| with no slow start after a pause | 58.6 | 135.7 | 107.2 | 168 |
| with BBR for cubic | 50.8 | 143.9 | 106.2 | 178 |
| with caps 4.6% higher, to pay for packet headers | 64.8 | 132.9 | 106.7 | 185 |
| the same, and a seed that never lowers its estimate of its uplink | 55.1 | 143.6 | 108.9 | 181 |
| with a queue for each peer, served in turn (`htb`) | 74.2 | 124.5 | 110.4 | 171 |
| running the lab's nodes instead of the program | 67.0 | 146.6 | 115.5 | |

Each was a wrong guess: none moved the first turns. A queue for each peer did bring the p99 to the emulation's, but that is one run, and the others scatter nearly as much.
Nor is it the lab's CPU, which was 80% busy: with all rates and sizes halved it was half idle, and first turns took 114 s against 77 s at scale 1000. Nodes had as many
neighbours, and as many punched paths, on both kinds of link.

**What we did see** is where some of the time goes. The seed is this scenario's bottleneck. On emulated links it sends its 200 Mbit/s throughout. On the kernel's it falls to between
80 and 140 for part of the time in which all the chatters are fetching, and recovers when their first turns end. A trace on seed 103 showed it never short of asks, but always waiting for
room in its window: receipts took 0.2 to 2.1 s on average, against a steady 0.2 s emulated. So a real connection to a busy receiver is at times much slower than its fair share, and the
seed's one window stays with it. A second trace had far fewer slow receipts. We did not find which of TCP's habits is to blame; it may take several.

We hoped that [mistimed round trips](measuring-links.md#the-capacity) were the cause, but mending them left the gap as it was.

### Where the seed is not the bottleneck

`true-size` hides the volunteers behind its seed, so we cut it down in two ways, both with only hot experts and one turn. One has 20 chatters, 6 donors, 3 layers, and no uplink over 50 Mbit/s. The other has 28 chatters, 6 donors, the usual links and a 400 Mbit/s seed.
Every node logged its window. Seed 1, one run each:

| | home links: p99 excess | a 50 Mbit/s uplink sent | usual links: p99 excess |
|---|---|---|---|
| emulated | 40.5 | 50 | 24.1 |
| kernel | 58.7 | 33 | 32.9, 33.3 |
| with no slow start after a pause | 53.6 | 34 | 33.6 |
| with BBR | 55.4 | 38 | 36.2 |
| with a longer window on slow uplinks, for connections that have idled (258cb03) | 55.8 | 40 | 38.4 |

**A slow uplink idles for a third of the time, with asks waiting.** Its window assumes that a flight takes about 0.3 s, and on real TCP one takes 0.45 s or more. `ss` showed most connections back at ten packets, so we were sure that slow start was
the cause, but turning it off gave little. That leaves the router's one queue, in which a receiver's acknowledgements and receipts wait behind its own uploads. It would also explain the last row: the longer window filled slow uplinks,
and the seed, which sends to them, fell from 310 to 230 Mbit/s. Fast uplinks are most of a usual swarm, so we took the change out again. Next we would pace a slow uplink just under its rate, so that it is full with no queue.

**The emulation was not changed.** Equal shares and no loss are what scenarios define, and none of the effects that we could have added to it accounts for the gap.

Earlier, on a `true-size` cut down to 3 layers:

- **Our own delay line was late.** With a goroutine and Go's timers for each line, the p99 lag was 28 to 39 ms on a busy machine, as much
  as the delay itself. With one thread a site, sleeping in the kernel at high priority (8052351), it is 1 to 8 ms.
- **The first scheduler's window followed delay, and real links have more.** Its p99 was 56.6 s on kernel links and 42.7 s emulated. The
  counters of `tc` showed 500 Mbit/s uplinks 11 to 32% used, and at most 0.7% of packets dropped. The second scheduler, which sizes
  its window by measured rate, gave 50.0 and 41.0 s.

A lone chatter that fetches 200 MB from a 200 Mbit/s seed, which must take 8.0 s, stalled 8.8 s on emulated links and 9.6 s on the
kernel's. Half of that difference is packet headers.

## Earlier comparisons, and the rivals

Seed 8, side by side on a 32-core virtual machine that had other work. No reply was wrong.

| commit | links | p50 | p99 | first turns, p50 | lag |
|---|---|---|---|---|---|
| c17c9fb, first scheduler | kernel | 58.7 | 166.8 | 130.4 | 28 ms |
| | emulated | 31.2 | 118.0 | 83.4 | 24 ms |
| | emulated, scale 1000 | 51.3 | 120.6 | 80.3 | 10 ms |
| d5544ac, second scheduler | kernel | 43.5 | 175.7 | 137.5 | 8 ms |
| | emulated | 57.1 | 200.0 | 151.6 | 531 ms: void |
| | emulated, scale 1000 | 46.2 | 142.1 | 92.9 | 66 ms: void |
| | libtorrent, kernel | 47.4 | 250.3 | 214.8 | 7 ms |
| | seed-only, kernel | no turn had ended at 480 s | | | 23 ms |
| b4ec583, beside a run of `cold-tail` | kernel | 75.5 | 180.4 | 136.1 | 31 ms |
| | emulated | 60.9 | 138.0 | 91.7 | 102 ms: void |
| | emulated, scale 1000 | 38.9 | 130.4 | 78.1 | 28 ms |

The second set ran while the machine was short of memory, with the rivals' disks in it. Downloading the whole model first would take
70 s on the median link and 210 s on the slowest, if the source could fill them; the one seed would need half an hour for all 16 chatters.

## Setting libtorrent up well

Stall in seconds, on kernel links. The swarm is the cut-down `true-size`; those runs shared an overloaded machine and were void, so
only their large differences mean anything.

| | the lone chatter | swarm, p50 | swarm, p99 |
|---|---|---|---|
| uTP, as by default; deadlines | 17.5 | 33.2 | 157.9 |
| uTP; priorities only | 13.1 | 42.5 | 144.3 |
| **TCP; deadlines** | **9.9** | **29.6** | **85.8** |
| TCP; priorities only | 9.7 | 29.2 | 88.8 |
| TCP; deadlines; donors fetch nothing | | 41.2 | 93.7 |

With its defaults the rival would have looked nearly twice as bad as it is. Dialling by TCP costs it hole punching, which needs uTP.

## Letting libtorrent prefetch

Kestrel fetches what other chats have used before its engine asks, and the rival did not. Now it gets the same list, by the same function, from counts that cost it nothing.
`true-size` on kernel links, seed 101, one run each on a virtual machine of 8 cores:

| | p99 excess | mean excess | overfetch |
|---|---|---|---|
| no prefetching | 213 | 96.0 | 1.10 |
| all likely slices at the lowest priority | 199 | 87.7 | 1.05 |
| **earlier layers at higher priorities** | 191 | 89.5 | 1.08 |

The last two are within the noise of each other, and we kept the one with the better p99. Prefetching gains the rival a tenth. Its seed is full throughout, and its fast volunteers send only a tenth of what they could.
