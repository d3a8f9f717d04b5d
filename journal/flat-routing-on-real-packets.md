# Flat routing on real packets

**Decision.** We claim no gain over 9144a3cb for a launch on separate machines. In a crowd with real-size slices, NAT and loss, the lab foretold 0.79 of the old p99 excess.
On 35 virtual machines it was **1.09, and the mean excess 1.26,** over two seeds. The new version's p99 there is about twice the lab's. We did not find the cause.
Every reply was right, and power cuts lost no slice.

## The question

Does the scheduler keep its gain with slices of the real size, real packets, NAT and loss? And are separate machines still
[40 to 65% slower](archive/outside-check-3.md#sixty-four-machines) than the lab foretells, now that the transport is cheaper on fast links?

*Old* is 9144a3cb and *new* is b3648076. Each is the whole program, so the scheduler and the transport are not told apart.
Times are in seconds. A run has at most 48 turns, so its p99 is its worst turn. No turn was wrong or failed in any run that finished.

## Kernel links left it open

This is `flat-launch`, with `loss_percent: 0.5, buffer_ms: 250` on the volunteers' links. There was time for one pair. The old run's limit was 600 s, and the new one's 420; both ended their chats sooner.

    kestrel-lab run FILE --links kernel --no-profile --seed 171

| | p99 excess | mean excess | p50 stall | p99 stall | lag |
|---|--:|--:|--:|--:|--:|
| old | 43.2 | 10.7 | 45.2 | 203.9 | 3 ms |
| new | 36.4 | 12.0 | 41.8 | 198.9 | 2 ms |
| new, [with no loss](flat-routing-against-libtorrent.md) | 34.9 | 11.2 | 42.3 | 196.3 | 2 ms |

So p99 was 0.84 of the old, and loss cost little. But 12 chatters kept the four cores 70% busy, so a crowd did not fit. The nodes also shared those cores, which hides what a machine's own processors cost.

## Finding a swarm with a gain to keep

We expected any cut of `real-launch` to show its gain. The first did not: **in the simulation the new scheduler loses on it.**
Each shape has 24 chatters, 8 donors and 0.5% loss. The cells are p99 excess, old and new, from `kestrel-lab sim FILE --no-profile --seed N` at scale 1.

| shape | 181 | 182 | 183 |
|---|--:|--:|--:|
| `flat-launch`'s model, rates and arrivals | 41.5, 67.8 | 48.5, 58.8 | 43.1, 52.9 |
| **2 layers of 128 experts, top 4; arrivals over 150 s; the slowest downlink 50 Mbit/s** | 43.5, 33.8 | 73.2, 59.3 | 63.7, 50.9 |
| 4 layers of 128, on symmetric links of 75 and 125 Mbit/s | 71.1, 60.8 | | |

In the lab, on seed 171, the first shape gave 38.1 and 34.3, with means of 15.3 and 15.9, and 113.3 with the deaths below. We stopped its seed 172, and dropped three more shapes before they gave a figure.

The second shape became [`flat-machines`](../scenarios/flat-machines.yaml), with donors' disks large enough for three copies. So it was chosen for its gain, on other seeds than those below.

## Thirty-five machines

They played it as [the lab's page](../docs/contributing/lab.md#on-separate-machines) describes, each version with its own `machines` and `checker`. We took the full disks and wrong clocks out of the kits.
Volunteers had two cores, the seed four and trackers one. Round trips were 60 ms, and packets at most 1,500 bytes. The rows are in the order in which they ran, on the same machines.

| seed | | p99 excess | mean excess | p50 stall | p99 stall | three copies after | the lab's p99, mean | p99 over the lab's | simulated p99 |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 171 | old | 69.8 | 31.4 | 79.8 | 200.7 | 291 | 52.8, 20.5 | 1.32 | 45.7 |
| | new | 81.1 | 37.4 | 81.4 | 218.4 | 241 | 42.5, 20.4 | 1.91 | 38.2 |
| | new, with power cuts | 91.3 | 41.6 | 79.7 | 224.2 | 271 | 126.2, 37.9 | 0.72 | 71.1 |
| 172 | old | 90.7 | 32.0 | 66.5 | 222.7 | 311 | 55.1, 23.2 | 1.65 | 56.3 |
| | new | 94.5 | 42.5 | 86.0 | 226.5 | 241 | 42.6, 23.9 | 2.22 | 48.2 |

    kestrel-lab run scenarios/flat-machines.yaml --links calibrated --no-profile --seed N

The lab ran at scale 1000, and its floors add up to within 1% of the machines'. It shared its cores with other work, and its lag was 7 and 15 ms for the old, and 36 to 43 for the new.
Its first run of the new on seed 171 was void, at 66 ms, with 48.2 and 23.7. The simulation ran at scale 1.

**All 240 replies were right.** Every run ended with a power cut of all machines, and no finished slice was missing or wrong afterwards.

**The 17 power cuts** were these events of `kill`: a tracker at 40 s for 30, the seed at 60 s for 20, four chatters at 80 s for 15, three donors at 100 s for 20, and all eight at 150 s for 15.
The four turns that they ended were asked again, took 88 to 216 s, and have no excess. The lab's worst turn with those deaths lost 74 s to surplus, which we did not look into.

## What we know of the gap

| | old | new |
|---|--:|--:|
| first turns' mean excess, in the lab and on the machines | 37.8, 53.1 | 34.0, 62.7 |
| second turns' | 5.9, 10.4 | 10.3, 17.2 |
| GB that chatters received | 34.5 | 35.5 |
| CPU seconds of all Kestrel processes, for each GB received | 60 | 61 |
| the same for the whole machines | 190 | 190 |
| seed 171, from 120 to 220 s: Mbit/s that the seed sent, of 250 | 239 | 242 |
| a fast volunteer, of 125; in the lab it sent 114 | 116 | 116 |
| how busy that volunteer's two cores were | 73% | 73% |
| the share of its worst minute in which some thread waited for a core | 46% | 45% |

- **The transport is no cheaper here.** Its savings on [fast links](fast-link-limits.md) do not show on slow, lossy ones with many peers. On kernel links a chunk took 9% less CPU.
- **The processors did not limit the fast uplinks,** which were as full as the lab's. They may still delay each ask. Two thirds of their work was outside Kestrel: the machines' network is a tunnel in software, and each runs its own router.
  Their hosts also withheld a fifth as much time as they used. Real homes have neither cost.
- **The new version loses on every kind of link,** by 4 to 11 s of mean excess. Its second turns are slower in the lab too. What changes is the first turns, where the lab's gain of 4 s becomes a loss of 10.

One guess is that a scheduler which guesses less stops more often, and so pays more when every stop is longer. Nothing here tests it.
The next step needs no machines: `flat-machines` at scale 1 on kernel links, with a dozen quiet cores, would tell real packets from slow processors, and split the waits by cause.
