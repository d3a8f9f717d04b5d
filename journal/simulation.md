# A simulation that can be believed

**Decision.** The simulation runs the product's real scheduler, index and placement inside a model of everything else, and is checked against the lab. This stands.

**Problem.** One run of `launch-small` takes four minutes and a machine, and its p99 moves by several seconds from noise alone. So the first scheduler was tuned on three scenarios, in a
sketch of a simulation: one tracker, no faults, no disk caps, and a different answer each time. On swarms drawn at random it then did twice as badly as the ideal. A better scheduler needed an instrument
that could try an idea on hundreds of swarms in a minute, and say whether a difference was real.

**Choice.** The scheduler, index and placement do no I/O, so [the simulation](../docs/contributing/simulation.md) runs the real ones. All that surrounds them is a model, written file by file from the real code and with its delays.

- *Not the whole node under a virtual clock.* `testing/synctest` could run the real goroutines, and nothing would have to be modelled. But it would still hash and store every chunk, and the order of goroutines would not repeat. We did not try it.
- *Links are shared out every 10 ms*, as the lab's are every 4 ms, and the moment at which each packet leaves is worked out within the step. That costs 4% of a run. Sharing anew at every packet would be exact, and far dearer.
- *Time is a wheel of 1 ms ticks*, in place of a heap, and a scheduler acts once for all that a tick brings.
- *Causes are judged from outside*, by who holds the awaited slice and how busy they are. A scheduler's own account of what it waits for dies with that scheduler, and cannot see the holder that it never heard of.

With the first scheduler, drawn swarms 1 to 100 took 1,600 s of one core, and over three quarters of that was the scheduler's own. The policy sets the speed of a sweep.

## Against the lab

The product as of a123d0f, on emulated links, one run each: in the lab on virtual machines of 4 cores (8 for `launch-small`), and in the simulation. Nothing was fitted; these were the first runs compared.
No lab run was void, and no turn was wrong or failed in either.

    kestrel-lab run drawn-101.yaml --out DIR
    kestrel-lab sweep drawn-101.yaml

| lab, simulation | p99 excess, s | mean excess, s | seed repeats | overfetch |
|---|---|---|---|---|
| **mean of 23 drawn swarms, 101 to 124** | **72.6, 70.6** | **30.1, 29.6** | **2.85, 2.86** | **1.07, 1.06** |
| the median swarm's two figures differ by | 8% | 4% | 7% | 1% |
| correlation of their logarithms | 0.99 | 1.00 | 0.98 | 0.98 |
| the worst, `drawn-101` | 284, 270 | 141, 141 | 1.25, 1.24 | 1.19, 1.15 |
| the furthest apart, `drawn-107` | 86, 64 | 33, 28 | 3.52, 3.63 | 1.05, 1.04 |
| and the other way, `drawn-118` | 38, 49 | 9.8, 8.3 | 1.14, 1.10 | 1.04, 1.03 |
| `launch-small`, seed 101 | 28.4, 31.2 | 11.0, 11.2 | 1.45, 1.54 | 1.05, 1.04 |
| `launch-small`, seed 102 | 30.1, 31.8 | 10.9, 10.7 | 1.55, 1.52 | 1.04, 1.03 |

`drawn-103` is missing. Its chats had ended in the lab, but a repair had not, when we had to give the machines back; simulated, its longest repair took 15 s. So repair times are less to be trusted than waits.
Calibrated links use the lab's own numbers, and were not compared separately. All this says that the simulation ranks *swarms* as the lab does. That it ranks *policies* alike has to be checked for each winner.

## Noise

The same policy with other random choices (`--luck 1`) moved one swarm's p99 from 209 s to 302 s, and another's from 7.5 s to 19.5 s. Over 60 small swarms the p99 ratio was 2.000 and 2.001, with an interval of ±0.12, and the typical ratio's was ±0.07.
So one swarm proves nothing, 60 can show a gain of 5%, and smaller gains need all 300.

## Where the earlier sketch misled us

- *It had no timing noise.* At 3493495 it gave about 50 s for `launch-small`, and the lab gave 67 s and 59 s. The gap was a real defect, which only the lab could show: see [measuring links](archive/measuring-links.md). That is still so.
- *It started too clean.* The lab's start phase runs on unlimited links, so every donor begins by believing in an uplink that it does not have. That once doubled `cold-tail`'s p99. Simulated donors still begin unmeasured.
- *It had no disk caps*, so its donors took on work that the lab's full ones could not: 10 s against 67 s on `tight-repair`.
- *It had a bug of its own.* For ten minutes its reports lost most usage counts, and we drew conclusions from that.

In older entries, figures marked *simulated* are from that sketch: "half" is `launch-small` with half the nodes, over three seeds, and "cold" is `cold-tail` with 150 donors and 60 chatters.
