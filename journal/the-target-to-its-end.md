# The target, to its end

**Decision.** Judge a change to the scheduler on the target's first 600 s, and not its first 400. One simulation has now ended, with a p99 of 78 s against an aim of 80. This stands.
**Today's scheduler has run only to 960 s,** where its bound is 7 s lower.

**The question for a borrowed machine.** What is the p99 excess of all 20,000 turns of `target`, and where does their time go? [No simulation of it had ended](where-the-time-goes.md#the-whole-target-in-simulation), since it needs over an hour of 32 cores that have no other work.

    GOMEMLIMIT=52GiB kestrel-lab sim --no-profile --progress --seed 11001 scenarios/target.yaml

All figures are seconds, from one run each of a new seed, on a virtual machine with 32 cores of an AMD EPYC and 64 GB. No turn failed. The simulation runs the product's scheduler, and not its transport or governor.

## Where the time goes

This is 79f70112, which took 66 minutes. The limit is a perfect swarm of the same nodes. The floor is what a chat's own downlink and computing need.

| | simulated | the limit |
|---|--:|--:|
| **p99 excess of all turns** | **78.0** | 53.8 |
| mean excess | 27.3 | 20.2 |
| a first chat's excess: half; 99%; last | 37; 90; 220 | 24; 60; 148 |
| it had joined: half; 90%; last | 0.2; 0.3; 0.3 | |
| its dense weights took | 41; 121; 138 | the floor: 40; 120; 120 |
| its prompt took | 206; 586; 1,096 | the floor: 194; 582; 1,086 |
| its reply took | 88; 199; 515 | the floor: 60; 171; 469 |
| **the whole chat took** | **347; 1,010; 1,402** | 332; 1,013; 1,394 |
| it ended, on the run's clock | 974; 1,755; 2,909 | 964; 1,746; 2,917 |

The fastest 90% spend 407 s receiving what they need at their downlink's rate, and 1.5 computing. They lose 13 s to bytes that they do not need, 11 to busy neighbours, and 10 to last chunks and idle sources that they had not asked.
The slowest 1% lose 118 s, where a perfect swarm loses 46 on them. Of that, 55 go to busy neighbours, 30 to bytes that they do not need, and 25 to the seed.

**Why the last were last.** All of the 20 slowest turns had 2.5 Gbit/s, and 17 were behind symmetric NAT. Five of the 20 had come in the first 25 s, and waited for the seed, as they do in a perfect swarm.
The other 15 came after 380 s, and lost 110 to 200 s at busy neighbours while some other holder in reach idled. A perfect swarm loses under 17 s on them. Dialable uplinks were 93 to 96% full from 130 s to 1,060 s.

## The changes since

| p99 is at least this, at | 200 s | 400 | 600 | 800 | when it stopped |
|---|--:|--:|--:|--:|--:|
| 79f70112 | 38.4 | 65.7 | 71.7 | 73.8 | 74.6 at 1,000 s, 76.1 at 1,800, and **78.0** at its end |
| 63520b45: [spreaders and reports of load](first-copies-through-helpers.md) | 16.7 | 51.8 | 62.9 | 66.0 | 66.0 at 810 s |
| 9d6fec61: and [the changes to a reply's stops](a-miss-and-its-guesses.md) | 15.1 | 58.4 | 93.1 | | 119.4 at 760 s |
| **8a26f17d:** a long horizon only for a lone chat | 15.3 | 50.9 | 61.9 | 66.3 | **67.7** at 960 s |

**The third row was a regression that no small swarm had shown,** nor a fifth of `launch-night`. At 400 s it still looked better than the first. [Its cause](a-miss-and-its-guesses.md#the-horizon-in-a-crowd) was found on a fifth of the target, and that left no time to run the last row to its end.
Nearly all of the gain at this size comes with the second row. The slowest turns of the last are of the same two kinds as before, and lose up to 160 s.

**A wrong guess.** We had reckoned with 183 TB and 55 minutes. Chatters received 213 TB, which is 1.24 times what they needed.
