# The emulation against the kernel, and the rivals

## The problem

The exchange is tuned on emulated links, whose connections get their whole share at once and never lose a packet. If real TCP told
another story, the tuning would be worthless. So `true-size` runs three ways, and the stalls should agree within 25%.

```sh
go build -o bin/ ./cmd/...
sed 's/^scale: 1$/scale: 1000/' scenarios/true-size.yaml > /tmp/scaled.yaml
sudo bin/kestrel-lab run scenarios/true-size.yaml --out /tmp/kernel --links kernel
bin/kestrel-lab run scenarios/true-size.yaml --out /tmp/emulated
bin/kestrel-lab run /tmp/scaled.yaml --out /tmp/scaled
```

## Results

Stall in seconds, seed 8, one run each, side by side on a 32-core virtual machine that had other work. No reply was wrong.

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

**The bar is missed.** In the last set the kernel's p50 and p99 are 24% and 31% above the emulation's, and 94% and 38% above those at
scale 1000. Its first turns take about half as long again, as they did in the first set. The two scales agree on p99 within 6% in both
sets. No set had the machine to itself, and the cause of the gap is only partly known.

The second set ran while the machine was short of memory, with the rivals' disks in it. Downloading the whole model first would take
70 s on the median link and 210 s on the slowest, if the source could fill them; the one seed would need half an hour for all 16 chatters.

Two things make the comparison noisy. Half of the 32 turns are first turns, so the median of all is the slowest second turn, one sample
from a tail. And routing depends on the weights, so another scale draws other slices: the p99 floor is 67 s at scale 1 and 58 s at 1000.

## Looking for the gap

These used `true-size` cut to 3 layers, 20 MB of dense weights, donors of 0.2 to 0.4 GB and arrivals over 24 s.

- **Our own delay line was late.** With a goroutine and Go's timers for each line, the p99 lag was 28 to 39 ms on a busy machine, as much
  as the delay itself. With one thread a site, sleeping in the kernel at high priority (8052351), it is 1 to 8 ms.
- **The first scheduler's window followed delay, and real links have more.** Its p99 was 56.6 s on kernel links and 42.7 s emulated. The
  counters of `tc` showed 500 Mbit/s uplinks 11 to 32% used, and at most 0.7% of packets dropped. The second scheduler, which sizes
  its window by measured rate, gave 50.0 and 41.0 s.
- **A wrong guess: slow start.** `ss` showed most connections of fast uploaders back at a window of 10 packets, because batches come
  with pauses. But with `tcp_slow_start_after_idle=0` the p99 was 50.6 s against 50.0 s. So we did not add slow start to the emulation.

A lone chatter that fetches 200 MB from a 200 Mbit/s seed, which must take 8.0 s, stalled 8.8 s on emulated links and 9.6 s on the
kernel's. Half of that difference is packet headers.

The emulation was not mended: we found no one effect that explains the gap, and its physics is what scenarios define. The next thing to
try is kernel links with a queue for each connection, which would show how much is due to requests waiting behind uploads. [docs/links.md](../docs/links.md) lists what it leaves out.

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
