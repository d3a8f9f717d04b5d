# Filling a fast uplink in its first seconds

**Decision.** The upload clock follows a rate that changes, and a source that serves nobody else is asked by its present rate (543d360d).
An idle peer is held back only for other peers that exist (c795d0c3). All three stand.

## The problem

After [one batch at a time](one-upload-window.md) (f6eb299), `make household` missed two bars. Over its first 20 s, a fresh node used 439 to 444 Mbit/s of a 500 Mbit/s uplink, against a bar of 450.
Of a gigabit it used 878 to 891, against 900. The link was as full as ever in the end, but it filled 0.4 s later.

*Two wrong guesses.* That commit also changed how a downloader judges its own link, so we suspected that. But a trace of both ends, ten times a second, showed that the downlink had room for 20 to 40 more chunks
throughout. And we had cleared the upload clock, because making it faster had changed nothing. It was one of two causes in a row, and the second hid most of the first.

## What the trace showed

1. **The clock stood still for 0.4 s.** Batches that go without the clock still move it forward, by up to 0.15 s. That debt was kept in seconds of the governor's first rate, 10 Mbit/s.
   When a slow receiver then held a batch up, nothing else was admitted, the link carried little, and so the governor stopped climbing.
2. **Then the uploader's queue ran dry for a second.** A source is asked for work by its average rate. The receivers had waited their turn at the start, so their averages said 4 to 30 Mbit/s
   of a source that could send 125 to each.
3. **Each receiver began at 17 Mbit/s,** a third of its first rate, in case two other senders began too. It had no other senders. When all four were served together that cost one round trip, and now it cost four.

## What each change gains

Each row is one run of `go run ./lab/household -program bin/kestrel -seconds 5 -v up-idle-fast`, on a virtual machine of 8 cores.

| Mbit/s | in the second second | in the third | over five |
|---|--:|--:|--:|
| 55b2be3 | 237 | 428 | 334 |
| before | 108 | 306 | 280 |
| the clock follows the rate, alone | 175 | 402 | 313 |
| asking by the present rate, alone | 122 | 472 | 316 |
| both | 204 | 486 | 337 |
| the bare transport, which needs no lookup and no asks by class | 405 | 471 | 380 |

These are the whole trials, of 20 s.

| Mbit/s | `up-idle-fast` | `gigabit-up` |
|---|--:|--:|
| 55b2be3 | 455, 456 on another machine | 915 |
| the first two changes | 452 | 895 |
| and two batches at once on a fast link | 451 | |
| **all three** | **455, 454, 454** | **902, 903, 903** |
| the bar | 450 | 900 |

The margin is thin, and a gigabit still fills 0.2 s later than at 55b2be3. That is the price of serving one receiver at a time: each has to raise its own allowance in turn.
Most of what is lost, 1.2 s of 1.6, is the governor's climb from 10 Mbit/s. A faster climb would overshoot further, into somebody's call, so we left it.

## What it costs a swarm

Nothing that we can tell from noise. These are changes of the p99 ratio in the simulation, on 29 small swarms drawn from the numbers 201 to 229. Two runs of one build differ by about 0.02.

| | |
|---|--:|
| the clock follows the rate | −0.012 |
| asking every source by its present rate | −0.008, but later turns were 0.6 s slower |
| asking only a source that serves nobody else by its present rate | −0.019 |
| the first and the third together | −0.024 |
| two batches at once on a fast link | −0.012 |

Four large swarms, `launch-small`, `cold-tail` and `walled-in` ran once each, before and after both these changes and [that of the governor's model](one-upload-window.md#how-well-the-model-agrees-with-real-packets).
Six kept their p99 excess within about 5%. Large 202, whose seed is away, went from 14 to 21 s, so we ran it with four more values of `--luck`. Its mean was 16.0 s before, 17.0 with the new model alone, and 16.8 with these changes too.

Two batches at once had given −0.04 in an earlier sweep. Here it was within the noise, and did nothing for real packets, so we did not take it.
The simulation has no allowances, so it cannot judge the third change. All the household's other bars are as they were.
