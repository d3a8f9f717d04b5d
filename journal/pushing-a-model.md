# Pushing a new model gains in a large flat crowd, and loses elsewhere

**Decision.** The seed does not push a new model, and a late reply's stops get no special treatment. Both were built. Together they take a third off the slowest turns of a large simulated crowd with flat routing.
But they gained nothing on packets at the sizes that we could run, nearly doubled the front of `launch-night`, and let lying donors do more harm. This stands until those three are answered.
[A later design](first-copies.md) gains as much with no new protocol.

The code and its tests are in the history, as 06647855 and the two commits before it. They need `goingRateS` and `outbids` restored. They add 390 lines and four tunable numbers.

**Problem.** A first copy goes to whichever chat asks. In the crowd below, the model took 58 s to leave a seed that could send it in 44. About 6 s went while the first chats fetched the dense weights, 5 s to repeats, and 3 s to slices that nobody had asked for yet.

## The design

- **A stream.** While chats of four networks wait for slices that no volunteer has, the seed keeps half a second of its uplink dealt out to *roots*. Those are dialable donors that claim a quarter of its uplink, one for each network.
  It tells each of its stripe in a `Wish`, and serves those asks ahead of chats' repeats. A donor takes a stripe only into free room.
- **The order of need.** First comes a slice that the most urgent chat is asking for. Then comes the model's order, for as long as chats go on to ask for most of what was dealt.
- **Measured speed.** A seed cannot see a donor's uplink, so it judges by the outcome. It drops a root that is 3 s late in taking a slice, or half of whose slices it must send again to chats that say they have stalled.
- **Express stops.** A reply that will end later than its neighbours' chats has its misses treated as rare ones.

## What each part gains

The crowd is half of `release-night`, with a quarter of its layers, disks, times and bonuses of urgency: 500 chatters and 150 donors. It was simulated for its first 100 s, without a profile.
Figures are the excess in seconds of the tenth worst of about 390 turns, which is about the whole run's p99, and the mean. Each is one run, and chance moves the first by 2 to 3 s. A perfect swarm's tenth worst is 13.5.

| | tenth worst | mean |
|---|--:|--:|
| no change | 31.6 | 7.0 |
| a chat that passes an extra copy does not pass other chats too | 28.9 | 6.9 |
| that, with express stops | 28.2 | 7.0 |
| that, with the push | 21.7 | 5.9 |
| **that, with both** | **18.8** | **5.9** |
| both, without the first change | 26.5 | 6.2 |
| another draw, whose perfect swarm has 19.8: without the push; with it | 26.4; 21.3 | 8.3; 7.9 |

With the push the model had left by 50 s. On the earlier upload clock, an oracle that knew the true uplinks and needed no protocol gave 19.2, and the real protocol 19.8. So little is left to gain from a better choice of roots.

## Where it does not gain

| | without the push | with it and express stops |
|---|--:|--:|
| **virtual packets,** 40 chatters and 20 donors, with an earlier version of the push: p99; mean | 29.0; 15.1 | 32.6; 14.6 |
| the same swarm simulated, means of four seeds: the worst five; mean | 25.8; 12.4 | 26.1; 12.3 |
| 170 chatters on a sixteenth of the links, two seeds: the worst five; mean | 38.4; 14.6 | 36.9; 13.7 |
| 6 chatters, two seeds: the worst five | 9.9 | 10.1 |
| 20 chatters, two seeds: the worst five; mean | 23.8; 5.5 | 22.9; 4.6 |
| the crowd, with 70% of donors killed by 30 s: tenth worst; mean | 31.3; 15.9 | 29.7; 15.3 |
| **the crowd, with 30% of donors claiming a gigabit and sending nothing** | 29.3; 10.7 | **37.7; 12.6** |
| **`launch-night` at 0.3, seed 101, to 150 s:** the worst five; mean | 24.8; 6.5 | **46.0; 7.8** |

No turn failed in any of these. The gain needs several hundred chatters, which on virtual packets is about an hour of four cores for each run. We began a pair with 150 chatters, and stopped it a sixth of the way through.
All of `release-night` was not run.

We did not find why `launch-night` loses. Its worst turns are the front's. With a hot set the leader sets the pace, and the push makes it fetch every layer through a root, behind slices that were dealt blind.
The next thing to try is to push only where trackers' counts show flat routing.

## What failed

| trial | tenth worst, against about 20 |
|---|---|
| Serving a chat ahead of the push if it knows no fast holder. Every newcomer says that at first, so those repeats took a seventh of the seed's link, and honest roots were blamed for them. | 29.0 |
| The same, if it knows no holder at all. A chat asks the seed before its lookup has been answered. Only a chat's own word that it has stalled told the two apart. | 28.8 |
| Dealing only slices that chats have asked for | 24.3, against 21.2 |
| Letting unserved chats pass the push while nothing was being pushed. It reordered every first copy. | 37.6, against 31.6 with no push |

- Ranking the roots' asks as chats' are starved the slower roots, which were then dropped as late. They now take turns.
- Roots behind NAT, and having the seed look for roots through a tracker, changed nothing. Fast donors connect to the seed by themselves.
- Serving fast chatters directly, beside the push, was worse: 43.3 against 37.4 for the worst five of 170 chatters.
- We had hoped that the push would replace the seed's other rules. Without its bonus for first copies and its immediate referrals, the crowd had 21.8 against 19.8. Swarms with no fast donors need them in any case.
