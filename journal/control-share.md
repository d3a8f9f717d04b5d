# Control traffic gets a fixed share of a server's link

**Decision.** A server gives its control messages a fixed share of its uplink, and each peer's interval stretches with the crowd, as in RTCP. Answers to queries and a seed's refusals get 1% each,
and replies to idle peers' probes half of that. No answer is held back, and only a list of neighbours is shortened. A seed begins only as many chunks as its link carries, and a chunk that is arriving from it counts as "busy". This stands.

**Problem.** Forty chatters opened a new model at a `host` with an uplink of 1 Mbit/s, and 20 to 35 of them failed with `no reachable holder`, although the seed was alive.
`test/outside/record/crowd-at-a-slow-seed-fails-its-chats.py` shows it, on kernel links.

## What was on the link

We counted the packets that got through by port and size, and the messages by kind. These are kbit/s of 1,000, in one run each.

| | before, at 30 s | at 60 s | at 90 s | after, from 60 to 150 s |
|---|--:|--:|--:|--:|
| the tracker's packets | 432 | 496 | 303 | 39 to 53 |
| the seed's handshakes | 55 | 35 | 4 | 0 |
| its refusals, probes and acknowledgements | 110 | 65 | 47 | 99 to 115 |
| its full packets over QUIC; over TCP | 384; 0 | 96; 304 | 62; 585 | 812 to 841; 0 |
| slices that any chatter had whole | 2 | 2 | 2 | 4, rising to 16 |

Four things fed each other.

1. **Lookups.** A starved slice was looked up every 8 s at most, and each chat had about 14. With `FindNeighbours` every 3 s, that made 50 answers a second of 900 bytes, and repeats of those that were lost.
2. **A chunk in flight for every chat.** The upload clock ran at the governor's rate, of which weights got a third. The surplus piled up until each chat had a chunk begun, and each took over a minute.
3. **That looked like a dead seed.** A seed refuses no request that it has begun to answer, so those chats heard no "busy". After 20 s they took UDP to be throttled, dialled again over TCP, and lost the part that had come.
4. **The governor's floor** of 1 Mbit/s was more than the link carries, so it could not drain the queue.

## Options for the tracker

| option | why not |
|---|---|
| Clients repeat fewer lookups | It lowers a constant. First lookups alone are 400 × 900 bytes for each slice of 512 kB that leaves the seed, so the share still grows with the crowd. An earlier trial of it left one failure, but only 78 slices. |
| The tracker holds answers back in a token bucket | A peer takes 2 s of silence for a dead tracker, repeats its request, and turns to the seed as a stand-in, on the same link. |
| The tracker shortens its lists | A list without the one holder sends the asker to the seed. And each query still costs a packet, so nothing bounds the total. |
| **The answer names a pause** | Chosen. It is a closed loop with no queue, and the lookups that wait go out as one query, in which each peer is encoded once. |

The first three were rejected by reasoning, and not built. The pause is the smaller of two debts: that of all answers at the whole rate, and that of the asker's network at an equal share.
With only the first, one network that ignores its pauses would silence all others.

**A pause must not fail a chat.** The seed may die during one, or lack a replaced version. We first thought of capping pauses at 20 s, but that brings back a share that grows with the crowd: 5% at this ratio.
So pauses may last five minutes, and a fetch that hears from nobody for 20 s overrides them. While the seed says "busy", none does.

## Results

| on kernel links, 150 s | chats failed | slices that all have | the tracker tried to send |
|---|--:|--:|--:|
| 40 chatters on 1 Mbit/s, before | 27 | 60 | 165% of the link |
| after | 0 | 263 | 4% |
| after, with the tracker on another machine | 0 | 285 | |
| 100 chatters on 2.5 Mbit/s, after | 0 | 1,667 | 5% |

Four cores carry 100 real chatters, so 400 ran on virtual packets. There each node has a link of its own. For this trial we charged the tracker's packets to the seed's queue, and gave them its delay.
The model and the arrivals are as in the script, and chatters have 100/10 Mbit/s.

| 400 chatters on 10 Mbit/s | failed | weights, while they arrive | afterwards | the tracker's share, afterwards |
|---|--:|--:|--:|--:|
| before, stopped at 120 s | 2, and none had ended | 57 to 75% | 14 to 15% from 90 s | 58 to 83% from 90 s |
| after | 0 | 69 to 78% | 85 to 88% | 5% |
| another draw, with [the uplink's queue](uplink-queue.md) | 0 | 70 to 79% | 71 to 81% | 10 to 15% |

So the collapse does not need a link as slow as the governor's floor. With the fix, every chat had ended after about 80 s. An arrival costs about 18 kB once, for handshakes, the catalogue and the manifest, which is a seventh of the link at ten arrivals a second.

Those runs gave answers 4% and refusals 2%, and their harness was not kept. On kernel links at 1 Mbit/s the last one's build had no failure and 218 slices.

## The last row's missing share

`scenarios/slow-host.yaml` repeats that trial, with the tracker's packets in the seed's queue. We suspected that the seed reported a guessed 50 Mbit/s. **That was wrong:** it reported 7 to 10 Mbit/s and a full load throughout.
The tracker was over its share because a newcomer's first three answers come before any pause, and because nothing is paced until the seed's first report.

These are the weights that the seed's exchange sent, in percent of its link. "Afterwards" ends when nothing more is asked of the seed, and the whole run with the last chat. Each row adds to the one above.

| | seeds | in the 40 s of arrivals | afterwards | the whole run | p99 excess, s |
|---|--:|--:|--:|--:|--:|
| e4034fa7 | 1 | 75 | 87 | 80 | 71 |
| [whole packets](thin-uplinks.md), and answers at 2% | 1 | 77 | 89 | 82 | 68 |
| answers and refusals at 1%, and [steady queues](steady-queues.md) | 1 | 78 | 92 | 84 | 68 |
| lists of neighbours cut to 16 while answers are over their share, and less saved up | 7401 to 7403 | 79, 81, 79 | 93, 87, 90 | 85, 83, 84 | 66, 65, 65 |
| the scheduler of 4670e9db, and half the replies to idle peers' probes | 7411 to 7413 | 82, 81, 79 | 92, 92, 92 | 82, 83, 82 | 72, 75, 73 |

No chat failed. **Over the whole run the aim of 85% is missed.** In the last row the seed is idle for 3 to 5 s near the end, when it has sent the model 1.3 times and the chatters finish from each other. Up to then it has sent 86, 86 and 85%.
That row's longer waits do not come from the replies: with the old share, seed 7411 gave 73 s. We did not find which change to the scheduler, if any, causes them.
`links.csv` gives figures about 2 points higher, since it counts QUIC's headers and repeats as weights.

**While ten chatters arrive a second, 85% is out of reach.** The manifest and the catalogue take 4.5% of the link, handshakes 3%, first answers 3%, and the steady shares with their acknowledgements 6%. Only the first could be moved, by having peers serve the manifest.

## The start, the dips and the end

We counted the seed's and the tracker's packets by kind, and the governor's ticks by what limited them. Each row is one run a seed, with no failed chat.

| | seeds | in the arrivals | afterwards | the whole run | p99 excess, s |
|---|--:|--:|--:|--:|--:|
| 20d33b70, with the ten rules back | 7411 | 80 | 90 | 84.4 | 66 |
| ef5a2a64: [short connection ids](interjections.md) | 9301, 9302 | 80, 81 | 88, 92 | 83.4, 86.5 | 65, 66 |
| that, with a start at 10 Mbit/s and no early dips | 9301 | 80 | 90 | 84.5 | 66 |
| a later scheduler, an early report, and no early dips (0d7b4687) | 9321 to 9323 | 80, 78, 80 | 92, 88, 93 | 85.6, 82.4, 85.9 | 65, 68, 66 |
| **869ae955: a later scheduler, and the early report** | 9331 to 9333 | 80, 80, 80 | 91, 90, 88 | **85.3, 84.3, 83.3** | 66, 63, 62 |

**The aim of 85% over the whole run is still missed on two seeds of three.** "Afterwards" here lasts until the last chat ends.

**The p99 of 72 to 75 s is gone.** Seed 7411 gives 66 s at 20d33b70, whose scheduler has the ten rules again.

- **An early report.** Until the seed's first report of its load, the tracker took a fifth of the link. A seed now reports within a second when its load has risen by a quarter. By arithmetic that is worth half a point, which is less than these runs can show.
- **No early dips: reverted.** Each newcomer is first timed through the seed's standing queue, so the seed dipped in 4 to 7% of its ticks, where 1.5% is planned. That idles under 1% of the link.
  But the dips are what uncovers that queue. Without them it filled the whole buffer on seed 9322. The tracker's packets were lost, chatters turned to TCP and to the seed as a stand-in, and weights fell to 45% for five seconds.
- **A start at 10 Mbit/s, in place of 30: not kept.** It cut the first ten seconds' lost packets from 13% of the link to 1.5%. But a dropped packet takes no time on the link, so the weights stayed at 67%, and a fast seed would start later.

While ten chatters arrive a second, these take the link, in percent: the manifest and the catalogue 4.2, lists of peers 3.5, two QUIC handshakes 2.4, the seed's refusals and acknowledgements 2.4, probes and replies 1.1, and the dial-back 0.9.
The runs differ most in their last seconds, when the seed may be asked for little: that costs 0 to 2 points. Peers that serve the manifest would gain 2. We did not build that then, since a real model is tens of thousands of times its manifest. They now serve [one that is long](manifests-in-a-crowd.md).

## What still grows with the crowd

A heartbeat's answer every 10 s and one "busy" every 15 s come to about 25 bytes a second for each waiting peer. That is a tenth of 10 Mbit/s at 5,000 chatters. Introductions through NAT are not paced either; each peer rations its own dials.
A node's own 80 probes a second take 5% of 1 Mbit/s, which is why weights get only about 80% there.

A tracker with a link to itself asks for no pause. It does not know its link's rate, and has no weights to crowd out; its peers stop asking when an answer is 2 s late.

## A trickle is not a "busy" in every way

Counting a seed's arriving chunk as "busy" also kept a chat from suspecting throttled UDP, which trickles in just that way. Such a chat stayed on UDP instead of moving to TCP after 20 s.
`TestAConnectionThatServesBadlyIsReplaced` failed 3 runs of 10 for it, and none of 12 with the fix. The bytes now extend the deadline and nothing else.
The cost is that a chat in a crowd may again move to TCP once, if its chunk takes over 20 s. The figures above are from before this fix; the script of 40 chatters still holds with it.
