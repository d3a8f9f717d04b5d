# `launch-night` in the lab, and what a short simulation hides

**Decision.** Judge `launch-night` only by a run that lasts until its slow chats have ended. A simulation that stops at 240 s is for comparing ideas about the front and the peak's efficiency.

**Problem.** We tuned the scheduler on the first 240 s of a simulation, since the whole takes most of an hour. There the 80th worst turn had gone from 30.2 s at 9144a3cb to 22.4, with seed 101.
The first whole run of about that code in the lab then had a p99 excess of **41.5 s**. 9144a3cb had 33.6 s on another seed, and has not been run on this one.

## The run

    kestrel-lab run scenarios/launch-night.yaml --no-profile --seed 151 --slow 5 --out out/launch-night

This is 3151d0bc, so it has none of [the later changes](second-copies.md). It ran once, for 100 minutes, on 16 cores of a busy machine, with the nodes' disks in memory.
It was valid, with a lag of 20 ms, and none of its 8,000 turns was wrong or failed.

| seconds | p50 | p99 | worst |
|---|--:|--:|--:|
| excess | 4.0 | 41.5 | 63.3 |
| a perfect swarm's excess | 1.3 | 5.2 | 5.3 |
| stall | 22.3 | 562.4 | 591.6 |

The mean excess was 7.7 s. At the peak, 82.8% of all uplink carried needed bytes, 3.7% carried duplicates, and 10% was idle.

This is the median excess of the crowd's first turns, by when they began and by their downlinks:

| began, s | 100 Mbit/s | 300 Mbit/s | 500 Mbit/s |
|---|--:|--:|--:|
| 0 to 60 | 45 | 23 | 21 |
| 60 to 120 | 52 | 31 | 23 |
| 120 to 180 | 45 | 34 | 21 |
| 180 to 240 | 26 | 32 | 18 |
| 300 to 360 | 5 | 23 | 10 |
| 480 to 540 | 7 | 14 | 6 |

## What it shows

The chats on 500 Mbit/s are about as late as the simulation said. The p99 is set by the slower links, whose turns last at least 176 and 527 s, so most of them are still open at 240 s.
Serving the latest chat first should make the three columns equal, and it does not.

The simulation shows the same once it runs long enough, and it names the cause. These are single runs of a quarter of the swarm, which take 15 minutes each:

    kestrel-lab sim scenarios/launch-night.yaml --no-profile --seed 151 --fraction 0.25 --until 760

| | p99 excess, s | mean, s | efficiency | duplicates, of all uplink | the slowest twentieth's seconds of surplus |
|---|--:|--:|--:|--:|--:|
| 3151d0bc | 47.7 | 9.7 | 88% | 2.5% | 22.5 |
| deb7024d | 19.7 | 6.0 | 93% | 0.7% | 2.1 |
| a perfect swarm | 9.2 | 2.5 | | | |

At 3151d0bc the worst chats spent about 30 s receiving bytes that they did not need. No urgency can win that back, since a slow downlink is full already.
That loss has since gone, most likely through [moving an ask in two steps](second-copies.md#the-bulk). [The lab has confirmed that at full size](the-main-job-in-the-lab.md), with 17.6 s on another seed.
We had also suspected that [nodes took stalls for a shortage of CPU](late-work.md), but the simulation has no stalls, and needs none to show the loss.

## A run that failed

The first try had `--slow 4`, and its disks on ext4. At 310 s its lag rose from 17 to 188 ms, while the host was taking CPU from the machine. That makes a run void, so we stopped it at 382 s. No turn had failed.
