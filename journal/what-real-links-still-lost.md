# What real links still lost

**Decision.** A sender reports the time that a chunk waited in its writer, a receiver counts a new burst at its real rate, and a volunteer steps back early behind a shallow buffer.
These three fixes stand.

[The governor](one-governor.md) left four things open. All figures here are from one machine that had other work, with cubic, and each is one run unless it says otherwise.
Single links are `go run ./lab/household -program bin/kestrel TRIAL`. "In virtual time" means the world of the governor's tests.

## Ten slow senders gave 152 Mbit/s of 192

We suspected the allowances. A trace of each sender showed that they were generous: six senders were full, and four sent one chunk and then waited a round trip for the next ask.

A chunk says how long its ask was held, and the asker takes the rest of its wait for the path. But the time that a batch spent behind others in the sender's writer was not counted as held.
So a sender with a backlog seemed distant, and was given more asks, which made it seem more distant. Those asks used up the downlink's room, and the other senders went short.
Counting that time (c5155a8) gives **183 to 189 Mbit/s** in four runs of `down-slow-peers`, with the dial and the ramp.

## A fast sender beside slow ones

In a swarm most senders are slow, and each of their chunks is a new burst. The receiver kept a full share of its downlink for every new burst, in case it was a fast one.
In virtual time, with one fast peer and sixteen of 25 Mbit/s, that left a 300 Mbit/s downlink nearly half idle.

| a new burst is counted | Mbit/s of 300 | packets dropped when fast peers burst into 50 Mbit/s |
|---|---|---|
| as a full share | 162 | 1.1% |
| at its present rate, unless the peer has lately neared its allowance | 288 | 2.2% |
| at the peer's recent peak | 279 | 1.9% |
| **at its present rate, unless the peer has lately passed a fifth of the downlink** (acc0c9a) | 288 | 1.6% |

## Neither shows in `true-size`

We expected both mends to shorten a swarm's waits. They did not. These are on kernel links, with both programs running at once. No turn was wrong or failed.

| excess, s | 101 | 103 | 104 | 105 | 106 | mean |
|---|---|---|---|---|---|---|
| mean, before (5f10466) | 32.6 | 45.2 | 28.0 | 36.3 | 36.3 | 35.7 |
| after (acc0c9a) | 34.6 | 43.5 | 30.4 | 36.4 | 40.1 | 37.0 |
| p99, before | 73 | 97 | 58 | 83 | 63 | 75 |
| after | 75 | 83 | 61 | 72 | 70 | 72 |
| second turns' median, before | 12.3 | 18.2 | 10.9 | 19.5 | 22.8 | 16.7 |
| after | 14.8 | 23.1 | 14.0 | 18.9 | 26.5 | 19.5 |

That scenario waits for its seed, and the seed's link was already full: a trace shows 198 Mbit/s of 200, and the busiest of the slow volunteers at over 90% of their uplinks while they had anything to send.
On two seeds, emulated links gave a mean excess of 32.6 and 31.1 s where kernel links gave 34.9 and 35.7. So packets now cost 2 to 5 s, and the rest is the choice of what to send.
The next scheduler (3dee18c), on seeds 103 and 104, had a mean of 45.7 and 32.9 s, a p99 of 98 and 72, and second turns of 10.4 and 11.4.

We also guessed that a busy processor makes the governor see queues. On single links it hardly does: twelve spinning processes on four cores cost a download under 2%, and a 500 Mbit/s upload 9%.
But on a machine so overloaded that the lab's own links ran 10 to 46 ms late, three swarms had a mean excess of 53 to 69 s. We did not find out how much of that is the governor's.

## A housemate's upload behind a shallow buffer

With a 10 ms buffer, a TCP upload got 2 Mbit/s of 20. We give way to a queue, and it could not build one: while we keep the link full, each attempt to speed up loses it a packet.
We put a model of cubic into the tests, which showed the same at 15 ms, and less of it at 20.

So once the buffer is known to be shallow, a volunteer steps back at every sign of a queue, and returns more slowly than TCP grows. In virtual time, on 20 Mbit/s with 10 ms:

| | our share, alone | the housemate's, after 10 s | ours, 5 to 10 s after it ends |
|---|---|---|---|
| aim at half of the buffer, as before | 99% | 33 to 54% | 99% |
| step back 10%, return in 3 s | 92% | 93% | 10% |
| 6%, in 2.5 s, and then steeply | 94% | 91% | 85% |
| **3%, in 2 s, and then steeply** | 94% | 90% | 90% |

With real packets the housemate climbs for 15 to 20 s, which is cubic's own pace, and then has **18.2 Mbit/s of 20**. Over the first 40 s that is 14.4, so `up-rival-shallow` still misses its bar of 16.
Alone we use 18.4, and a call loses 0.1% of its packets.

**Giving way faster to an upload that grows** (ad8fc4cb). Even so the housemate lost a packet every few seconds, since 3% of the link is soon used up. But if a queue shows at a lower rate than it lately has,
somebody else must have grown. The node then steps back by a quarter. These are over the first 20 s, in Mbit/s, and both uploads begin together.

| | the housemate, in virtual time | we, alone | the housemate, with real packets | we, alone |
|---|--:|--:|--:|--:|
| no node at all (`rival-alone-shallow`) | 17.7 | | 17.5, 17.7, 16.5, and 13.9 on a busy machine | |
| before | 11.7 | 18.4 | 10.0, 9.6, 10.6 | 17.9, 17.8, 17.8 |
| halve, if the queue shows 8% below the last one | 13.9 | 14.9 | | |
| halve, if it shows 8% below the average of the last few | 12.9 | 18.4 | | |
| **step back a quarter, likewise** | 13.6 | 18.4 | 12.2, 12.9, 13.2, 12.5 | 18.0, 17.7, 18.0, 18.3 |

The runs in which we are alone shared their machine with two other trials, but for the last. One queue is too noisy to compare with, and so the first design kept fleeing from itself.

**The bar of 16 is still missed.** It is 93% of what the housemate gets with the link to itself. What is left is lost in the first second, when our first overshoot cuts its window from 8 Mbit/s to 2 or 3,
and cubic wins back only 1.4 Mbit/s a second. To avoid that, a node would have to start far more slowly on every link, since it cannot know a shallow buffer before it has filled one.

- The price is paid on links that pause: with a stop of 40 ms every 1.3 s we use 80%, where we used 93%. Ignoring readings deeper than the buffer did not help.
- A deep buffer that overflows reports its loss before its queue, and passed for a shallow one. That had been harmless. Now a long queue undoes the verdict.
- The verdict needs a moment of heavy loss, and lasts two minutes at first. A buffer of 15 to 20 ms does not overflow while we are alone, so a housemate who begins later may get, as before, only a fifth of the link at 15 ms and three quarters at 20.

## TCP where packets are lost

Ten senders of 20 Mbit/s, with 0.5% loss at each end and UDP blocked (`down-lossy-no-udp`), give **18 Mbit/s** with cubic, which is about what its formula predicts. With BBR at the senders they give 150.
So the governor is not what holds it back.

The cure that needs no BBR is to stripe each connection over about ten of TCP. We did not build it. It would take ten of a sender's places for each peer, and the networks that block UDP are
offices and campuses, whose members share one network's allowance of places.
