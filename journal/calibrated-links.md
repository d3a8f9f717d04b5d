# Calibrated links

**Decision.** The lab's calibrated links add a few measured effects of real packets, such as overhead, queueing and loss, to the cheap emulation. This no longer stands:
[virtual links](virtual-links.md) replaced them, because they missed half of the wait on real packets. The simulation still uses their numbers.
They had gained [a model of the governor](one-upload-window.md).

## The problem

Packet-level links hold tens of nodes, and the swarms that matter have thousands. The emulation holds them, but knows no packets, and [was far too kind](why-real-links-were-slower.md).
The bar: p50 and p99 stall within 20% of kernel links, on `true-size` and `home-links`, summed over seeds 101 to 106.

## Options

- **Run the real governor and QUIC over emulated packets.** It would be the most faithful, but `launch-night` has no CPU to spare for QUIC. Not built.
- **Model TCP**, with a cap of 1.22 × MSS / (RTT × √loss). That describes a transport which the product no longer uses. Not built.
- **Add a few effects to the fluid**, in a pure package that the simulation shares. This is `lab/calibration`.

## The numbers

| | value | from | to check it again |
|---|---|---|---|
| usable share of a rate | 0.97 | measured: headers and probes cost about 2%, and a full 100 Mbit/s downlink carried 97 | `go run ./lab/household -v 'down-call-one\|up-idle'` |
| acknowledgements | 0.5% | measured on the same trials | |
| a full link's queue | 12 ms | the governor's target; a call saw 14 ms | `added_delay_ms_by_link` of a run on kernel links |
| the ramp | from 50 Mbit/s, e-fold in 0.3 s | the governor's first allowance; the growth is an estimate | the first second of `-v gigabit-down` |
| the cap | 8 MB a round trip | an estimate between QUIC's first and largest windows; no home link reaches it | |
| a lost packet | 1.25 round trips late | how QUIC detects loss; not measured by itself | |
| left queued by a write | 20 ms | a compromise: the governor leaves nothing, but a late emulated writer would then lose capacity | |

Our first guesses for the first two, 0.95 and 2%, came from an early trial program and were too harsh. None of the numbers was fitted to a swarm's results.

## How well it agrees

At efa289c, each run on a virtual machine of 8 cores. No turn was wrong or failed, and no run was void.

```sh
sudo bin/kestrel-lab run scenarios/home-links.yaml --seed 101 --links kernel --out out/kernel-home-links-101
bin/kestrel-lab run scenarios/home-links.yaml --seed 101 --links calibrated --out out/calibrated-home-links-101
```

| stall, s | 101 | 102 | 103 | 104 | 105 | 106 | calibrated over kernel, in sum |
|---|---|---|---|---|---|---|---|
| `true-size`, p50, kernel | 32.8 | 24.2 | 38.3 | 28.8 | 35.4 | 34.9 | |
| calibrated | 31.3 | **29.7** | **25.7** | 30.7 | 33.8 | 28.3 | 0.92 |
| `true-size`, p99, kernel | 145.3 | 98.5 | 124.4 | 107.4 | 119.4 | 113.9 | |
| calibrated | **112.8** | 100.6 | 103.3 | 96.5 | 109.9 | 98.8 | 0.88 |
| `home-links`, p50, kernel | 35.2 | 32.7 | 39.3 | 44.2 | 37.6 | 43.5 | |
| calibrated | 37.4 | 37.7 | 36.2 | 36.6 | 34.2 | **28.9** | 0.91 |
| `home-links`, p99, kernel | 135.3 | 113.7 | 129.4 | 111.8 | 130.0 | 135.2 | |
| calibrated | 119.7 | 106.3 | 124.7 | 116.9 | 117.7 | 108.2 | 0.92 |

The sums meet the bar. Four of the 24 single figures, in bold, do not; with 32 turns, each is one turn's stall.
With the scheduler before this one, on seeds 101 and 102, p99 agreed within 5% and p50 within 20%.

We checked it again at acc0c9a, on `true-size` only, with both kinds of link running at once on a machine that had other work.

| stall, s | 101 | 103 | 104 | 105 | 106 | calibrated over kernel, in sum |
|---|---|---|---|---|---|---|
| p50, kernel | 39.0 | 47.7 | 47.9 | 36.4 | 45.9 | |
| calibrated | 31.5 | 44.7 | 44.1 | **48.0** | 40.6 | 0.96 |
| p99, kernel | 115.1 | 97.2 | 96.3 | 97.9 | 115.2 | |
| calibrated | 118.0 | 102.5 | 101.7 | 103.9 | 104.5 | 1.02 |

With the scheduler of 3dee18c there is only one sound pair, seed 103, where the ratios were 0.73 and 0.88. The pairs of seed 101, one of them on `home-links`, were void.

## Where it is still too kind

- **Excess is a difference, so its error is larger.** Mean excess is 16 to 17% too low, and p99 excess 8 to 16%.
- **Slow downlinks.** On `forty-machines` at `scale: 1`, with the earlier scheduler, stalls agreed within 16%, but mean excess was 13.7 s against the kernel's 20.7. There the governor overshot,
  and 1.1% of packets met a full queue. The model has no overshoot.
- **A busy processor.** With the scheduler of 43be061, on a machine with other work, `home-links` gave a p99 excess of 177 s on kernel links, against about 100 s on a quiet one. The lag was only 7 ms,
  because the links run ahead of the nodes. So on kernel links a low lag does not show that the nodes had the CPU that they needed: give a run a machine of its own.

We did not close the remaining tenth by lowering the usable share. It would fit these two scenarios, and say something false about links.
