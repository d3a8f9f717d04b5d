# One upload window, and a model of the governor in the lab

**Decision.** An uploader hands the transport one batch at a time, and a clock admits more while a slow receiver holds a batch up (f6eb299). Users, the lab and the simulation
all run that one policy. Where links have no packets, a model of the governor supplies its rates (d8e8e84). Both stand.
The clock has since learnt to [follow a rising rate](filling-a-fast-uplink.md).

## The problem

The scheduler had two upload windows. One counted bytes until their receipts came, and was tuned in every sweep. The other counted them until the transport had taken them, and ran
whenever a governor paced the node, which is everywhere but on a LAN. The simulation and the emulated links had no governor. So we had tuned a window that users did not get.

## The change of instrument, by itself

d8e8e84 deletes the tuned window and keeps the one that shipped, with its numbers unchanged. `calibration.Governor` gives the rates. It is told how many bytes passed and whether
they had to queue in the node's own link, which a real node can observe, and it never sees the scenario's rates. A change of instrument is no gain, so here are its figures alone.
They are sums of p99 excess over those of 55b2be3, in the simulation.

| large swarms with uplink to spare | small swarms | `walled-in` |
|--:|--:|--:|
| 1.00 | 1.19 | 1.27 |

So users' small swarms were a fifth slower than we had reported.

## How well the model agrees with real packets

The model's rates are to be within 20% of the real governor's on kernel links. To measure that, a bare node keeps one direction of its link full, to or from eight peers, and notes its governor's rates
twenty times a second. The model is shown the same full link. These are in Mbit/s, from one run on a virtual machine of 8 cores, with a round trip of 60 ms.

    sudo go run ./lab/household -model -seconds 10

| uplink | first second: real | the model | the model at first | next second: real | the model | later: real | the model |
|---|--:|--:|--:|--:|--:|--:|--:|
| 10 | 11.7 | 10.1 | 10.0 | **7.8** | 10.0 | 9.6 | 10 |
| 25 | 22.9 | 22.7 | 22.4 | 23.1 | 25.0 | 24.4 | 25 |
| 50 | 41.5 | 37.5 | 40.4 | 44.4 | 50.0 | 49.3 | 50 |
| 200 | 78 | 67 | **126** | 198 | 212 | 198 | 200 |
| 500 | 77 | 67 | **255** | 475 | 502 | 495 | 500 |
| a seed's 200 | 150 | 136 | 154 | 188 | 200 | 198 | 200 |
| a seed's 1,000 | 234 | 200 | **562** | 1,119 | 1,051 | 995 | 1,000 |

**The rate that it settles on was always right, within 5%. Its climb was not.** The real governor hears of each rise a round trip and a measurement later, and so grows e-fold in 0.28 s. The model had no such delay, and grew e-fold in 0.13 s.
It now climbs as slowly, and overshoots for 0.15 s as the real one does (60dcd2be). Those two numbers were fitted to three earlier runs of these trials, and the table is from a fourth.
That is a change of instrument. By itself it moved the p99 ratio of 29 simulated small swarms by +0.014 in a draft and by −0.008 as it stands, which is noise.
On one large swarm, over four runs, it raised p99 excess from 16.0 to 17.0 s.

- One figure is still off. On a link of 10 Mbit/s the real governor spends its second second draining the queue of its overshoot, and the model is 8 to 29% above it, in four runs.
- Capacities agree within 2%, on these uplinks and on downlinks of 50 to 500 Mbit/s. The model knows one 0 to 0.15 s sooner or later than the real governor, and 0.35 s sooner on the slowest uplink.
- The rate that a downlink allows is not compared, since the scheduler does not use it.
- The model paces nothing, so a fresh, fast uplink still sends sooner in the emulation than it could. And its climb is that of a round trip of 60 ms, whatever the scenario's delays.

*A fault in the trial:* at first each sender had no peer but the home. It then took the home's queue for its own and slowed down, so the home saw its downlink full late, or never. The senders now know each other.

A whole swarm agrees too. This is `home-links` with `--no-profile`, on the same machine, after the change. Its links lose packets, so the emulation is `--links calibrated`. No turn was wrong or failed, and no run was void.

| seconds: kernel, calibrated | seed 201 | 202 | 203 | calibrated over kernel, in sum |
|---|---|---|---|--:|
| p99 excess | 55.5, 58.0 | 73.2, 72.5 | 67.8, 64.7 | 0.99 |
| mean excess | 24.8, 26.9 | 35.2, 34.9 | 30.9, 33.5 | 1.05 |
| p50 stall | 32.6, 30.7 | 34.4, 35.1 | 30.2, **42.4** | 1.11 |

## Why the lab was twice as slow as the simulation

A lone chatter agreed: 7.0 s in the lab and 6.7 s simulated. The gap came with crowds on swarms that have a start phase, and logs of each node's beliefs showed two causes.

- The start phase runs on unlimited links. Donors measured gigabits there, and went on claiming them. A chat then gave a donor of 25 Mbit/s most of a slice, and waited for it. The old rule
  measured an uplink afresh at its first chat after a pause, but what donors relayed to each other counted as a chat. The simulation's copies take no time, so its donors claimed nothing.
- Donors kept the same false peaks for their downlinks, and asked for far too much at once.

This is a real fault, and not only the lab's: a laptop that moves from an office to a home has the same false beliefs. Now a node claims only the rate at which its governor has seen
the link full, or else half as much again as it has sent to chatters. The governor forgets a capacity within a third of a second of a queue.

| p99 excess, s | large 209 | large 216 | large 219 | large 240 |
|---|--:|--:|--:|--:|
| 55b2be3, in the lab | 59 | 56 | 41 | 91 |
| 55b2be3, simulated | 26 | 27 | 26 | 38 |
| a draft of d8e8e84, in the lab | 32 | 34 | | 62 |
| f6eb299, in the lab | 13.6 | 16.4 | 14.9 | |
| f6eb299, simulated | 16.9 | 17.4 | 16.3 | |

The two now agree on named scenarios too. These are single runs of f6eb299 with seed 201, and of the seven swarms in both tables only large 209 differs by a fifth.

| p99 excess, s | `donor-exodus` | `cold-tail` | `walled-in` | `real-routing` |
|---|--:|--:|--:|--:|
| in the lab | 14.2 | 8.8 | 34.1 | 75.4 |
| simulated | 12.2 | 7.8 | 35.3 | 74.5 |

## The windows that we tried

A link is shared equally by the connections that have bytes waiting. If six neighbours each have a batch in the transport, the latest chat gets a sixth of the uplink, however the scheduler ranks it.
On a donor of 25 Mbit/s one chunk takes 84 ms, so even the window of 0.2 s undid the order. The figures are simulated, over those of the instrument's commit.

| the transport may hold | result |
|---|---|
| 0.1 s, and at least 1.5 batches | 0.87 to 0.90 |
| 0.05 s, and at least one batch | 0.87 on small swarms, but 2.4 on `walled-in`, where one slow receiver idles the link |
| whatever a clock admits, at the rate that the governor allows | 1.4 to 7. The governor allows more than the link carries, so a queue stands in it. |
| **one batch, and more by a clock at 95% of the known capacity** | 0.77 to 0.83 of 55b2be3 on large swarms, 0.95 to 0.97 on small ones, 0.7 on `walled-in` |
| the same, with a signal from the governor that the link is full | no change |

Reporting a batch as written only when its last byte has been taken, and not when the transport has accepted it, was worth 20% by itself on the large swarms with the slowest donors.

## How full the clock keeps the link

At 95%, every fast uplink at a launch idled for a twentieth of the time, because it always has a batch waiting and so goes by the clock. These are sums of p99 excess over those at 95%, simulated.

| the clock | large | small | `launch-small` | `walled-in` |
|---|--:|--:|--:|--:|
| 98% | 1.03 | 1.02 | 0.96 | 0.85 |
| 100%, on a few swarms | 2.2 | 1.5 | 1.05 | |
| 95%, and also whatever fits in a window of 0.1 s, on about half of them | 1.26 | 1.04 | | |
| **98.5%, less as many percent as a chunk takes hundredths of a second** | **1.01** | **0.99** | **0.95** | **0.88** |
| 99.5%, less twice that | 1.08 | 0.99 | 0.96 | 0.85 |

A slow link needs the slack, since a second batch holds the first up for long. It loses nothing by that, because one batch fills it.

## On a LAN

*A wrong guess:* that a LAN needs no care, since its uplink is seldom the limit. With a clock at 1.5 times the recent rate, every neighbour soon had two batches waiting, and two of the scheduler's stories
failed: the latest chat was not preferred, and a sponsor was not curbed. Any clock that runs ahead of the link does that in the end. On a LAN the clock now runs just below the peak rate, and ahead of it only
while the peak grows and for one second in twenty.
