# The seed referred chats to liars

**Decision, which no longer stands:** [the instant referral is deleted](the-whole-target.md), and this attack with it. A seed turned a chat away from chunks that it had just sent to a fast, idle peer. From a1d20079 it did not, if it had [throttled](the-five-busiest.md) that peer's network in the last 5 s.

Under "claim to be late" at a launch, a chat took 4.3 s on average before, and up to 8.0 s. It now takes 2.6 s, and up to 3.7 s. Beside sixteen honest chatters it takes 4.3 s, and up to 9.1 s.

**Problem.** `make hostile` missed [its bar](hostile-bars.md) at 64765120. That attack slowed a chat 1.31 times, and the honest crowd only 1.01 times.

## The cause

We suspected c86bce29 and c1cfc72d, which had loosened the throttle. That was wrong. The first leaves a seed's rule as it was, and the second needs six networks, where the attack has four.
Before both, at c5ad0150, the attack already took a chat to 6.0 s. Its average was lower, at 3.3 s, and we have too few trials to say whether that is chance.
But the crowd's slowest chat then took 9.9 to 12.6 s, and it now takes 6.4 to 9.1 s, so the bar had come down.

A log of every batch at the seed showed the throttle working: the liars got most of their chunks while the chat had no ask there at all. The chat had been *referred* 15 to 22 times in each trial of four chats.
The liars advertise a boundless, idle uplink, and take about 60 of the model's 1,600 experts each second. For the next second, the seed told anybody who asked for one of those to get it from them.
They serve nothing, so the chat waited half a second and asked again. The false lateness wins them the batches, and the false uplink does the harm.

With the fix there was one referral in nine trials. The first two chats are served first, and the later ones get the third of the seed that `SeedHeavyTotal` leaves them, which is 3.4 s for 567 kB.

## Every trial

These are the seconds that the four chats of a trial took at a launch, with real nodes and 250 identities. Each trial had two cores to itself, on a machine whose other cores were busy.

| load | c5ad0150 | b3648076, before the fix | with the fix |
|---|---|---|---|
| claim to be late | 3.8, 1.8, 2.4, 3.5 | 5.1, 3.7, 4.5, 4.6 | 1.8, 2.1, 3.4, 3.7 |
| | 4.0, 1.8, 2.3, 4.1 | 2.9, 2.8, 4.2, 7.3 | 1.8, 2.2, 3.4, 3.4 |
| | 6.0, 3.1, 4.3, 3.7 | 5.6, 2.1, 5.1, 2.7 | 1.8, 2.5, 2.5, 2.0 |
| | 2.5, 2.3, 3.2, 3.4 | 4.1, 5.6, 4.3, 8.0 | 1.8, 2.1, 3.4, 3.4 |
| | | 3.3, 2.2, 3.2, 2.7 | 1.8, 2.2, 3.4, 3.4 |
| acknowledge early | | 4.8, 7.6, 5.4, 7.1 | 1.8, 2.4, 1.7, 1.8 |
| | | 3.8, 2.2, 4.1, 8.9 | 1.8, 2.1, 3.4, 3.5 |
| | | 3.2, 1.7, 4.2, 4.1 | 1.9, 2.1, 3.4, 3.4 |
| | | | 1.8, 2.2, 3.5, 2.9 |
| | | | 1.8, 2.1, 3.4, 3.5 |
| read nothing and redial | | 3.3, 3.6, 2.8, 2.1 | 1.8, 2.2, 3.4, 3.4 |
| | | 3.8, 2.3, 3.6, 2.7 | 3.0, 1.8, 3.1, 3.4 |
| | | 3.8, 5.1, 3.2, 4.7 | 2.3, 1.9, 3.4, 3.4 |
| | | | 2.7, 2.0, 1.9, 1.8 |
| | | | 1.8, 2.2, 3.4, 3.4 |
| sixteen honest chatters | 2.7, 12.6, 5.6, 4.2 | 2.8, 7.6, 2.4, 3.6 | 3.0, 7.4, 1.8, 3.0 |
| | 4.1, 9.9, 8.6, 7.8 | 2.8, 6.4, 2.5, 2.5 | 2.8, 7.6, 2.7, 4.4 |
| | 3.0, 10.6, 10.1, 6.3 | 2.8, 9.1, 3.6, 2.3 | 2.8, 8.4, 3.3, 5.0 |
| | 3.2, 11.0, 11.1, 9.3 | 2.8, 8.2, 4.0, 3.7 | |
| | | 2.8, 8.7, 3.1, 3.9 | |

We then ran this part of the unchanged benchmark three times, with `go test -run '^$' -benchtime 1x -bench 'Bar/launch/^(honest|claim|ack|read|wish)' ./test/hostile`. The crowd's last three trials above are from these runs.

| slowdown | first run | second | third |
|---|--:|--:|--:|
| sixteen honest chatters, which is the limit | 1.55 | 1.21 | 1.32 |
| claim to be late | 0.88 | 0.52 | 0.72 |
| acknowledge early | 0.88 | 0.52 | 0.72 |
| read nothing and redial | 0.88 | 0.53 | 0.54 |
| wish through volunteers | 0.55 | 0.56 | 0.62 |

The limit still comes from one noisy trial. But the miss was a real fault, so we left the benchmark alone. If its trials are drawn at random from these and the failed run's, one of the three attacks misses in 66% of draws before the fix, and in 0.4% with it.

The trials that logged every batch ran two or three at once on the two cores. Before the fix, their slowest chats under "claim to be late" took 4.0, 7.3, 5.0 and 5.1 s, and the crowd's 8.6 s.
With it, seven of the three attacks' nine trials had 3.4 to 3.5 s. In the other two, the first chat took 3.8 and 4.8 s.
There the seed had stalled while the identities connected, and up to eight batches then stood in its transport for several seconds. So the benchmark still needs quiet cores.

## What it costs honest swarms

The rule acts in an honest swarm too, where a seed throttles the chat that leads. We counted how often in simulation, without a profile. The figures are sums of p99 / mean excess, in seconds, and no turn failed.

| swarms | those that it changed | before | with the fix |
|---|--:|---|---|
| drawn swarms 201 to 224 | 3 of 24 | 1,227 / 506 | 1,229 / 506 |
| `home-links`, seeds 101 to 112 | 6 of 12 | 711 / 378 | 718 / 378 |
| large swarms 301 to 316; `launch-small`, seed 101; [the other six named guards](thin-swarms.md#after-the-rules-were-narrowed) | none | | |

Where it acted, the p99 moved both ways: from −2.5 to +2.4 s, and once by +9.1 s. We did not run `launch-night` or `release-night` with it.

## Not tried

- **A smaller `SeedHeavyTotal`** would widen the margin, but that share is what an honest leader lives on.
- **Distrusting a peer once a referred chat comes back** would also cover a peer that lies only about its uplink, or by less than 30 s, or from six networks. Those should still cost a chat up to a second for each slice that they have just been sent.
  It would also act in honest swarms whenever NAT keeps two peers apart, so it needs the large runs.
