# A slower clock for large swarms

**Decision.** `kestrel-lab run --slow N` makes a second of the run last N, by changing the Go runtime under the lab and leaving the product's source alone. It stands, since 0f3d9f2.

## The problem

With the second scheduler, `launch-night` needs an estimated 60 cores, and [all four runs](archive/second-round-bars.md) of it were void. `--fraction` makes a swarm fit, but it makes another swarm:
arrivals are sparser, and the seed's share is larger.

## The options

| option | what became of it |
|---|---|
| Pass a clock through the product and its libraries. | Not built. Every timer and deadline would have to use it, and one that was missed would distort runs silently. |
| Fake the time from outside the process. | Not built. Go reads the clock without the C library, so the usual tools do not reach it. |
| Change the runtime with `go build -overlay`, with N fixed by the linker. | The first version. It needs one program for each N, and a toolchain to make each. |
| **The same, with N read from the environment at start-up.** | One program serves every N. Six lines of the runtime change, and the build fails if a new Go lacks one of them. |

A plain `go build` cannot apply an overlay, so a plainly built lab builds a slowable twin and runs that. The twin is built from the source as it is then. Somebody who builds an old version,
checks out a new one and compares the two would measure the new one twice, so the lab refuses if any of its source files is newer than itself. That check goes by files' times, and copying the old program afterwards defeats it.

## Does it change the figures?

A little. This is `launch-small` with the product of 55b2be3, on six virtual machines of 8 cores. All 18 runs were valid, with no wrong or failed turn.

    kestrel-lab run scenarios/launch-small.yaml --seed 101 --slow 3 --out out/3/101
    kestrel-lab ratios out/3 --against out/1

| p99 excess, s | seed 101 | seed 102 | seed 103 | sum of the averages | the same for mean excess | lag, ms |
|---|---|---|---|--:|--:|---|
| `--slow 1` | 26.4, 25.1, 26.5 | 25.5, 27.4, 27.7 | 32.4, 29.5, 34.2 | 84.9 | 31.4 | 6 to 40 |
| `--slow 3` | 26.0, 25.0 | 26.5, 25.4 | 28.3, 31.1 | 81.1 | 30.3 | 3 to 5 |
| the first version, at 3 | 25.1 | 27.5 | 31.3 | 83.9 | 30.9 | 4 to 9 |

The bar was agreement within 10%. The sums differ by 4.5%, and the seeds' averages by 2, 4 and 7%. Single runs can differ by more, as do two runs of seed 103 in real time, by 16%.
The slower clock is the kinder on every seed, presumably because processors seem faster. So compare two versions at the same N, and measure the cost in CPU apart.

## What the first version got wrong

It slowed only the monotonic clock. But a node compares its two clocks to learn whether its machine has slept. At N = 3 the 5 s between heartbeats are 15 s by the wall clock, and a node doubts its catalogue after 10.
By our reading of the code, some chats then wait for the next heartbeat, for up to 1.7 s. The last row above is 3% worse than the second, which is within the noise, so the runs neither show this nor rule it out.

Now the wall clock is slowed too. The price is that files' times, which the kernel sets, lie in a node's future. The lab's census allows for that, and the product compares files' times only with each other.
