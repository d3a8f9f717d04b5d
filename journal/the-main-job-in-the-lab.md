# The long scenarios in the lab, beside their bars

**Where it stands.** The four scenarios with real models' routing meet their bars, with 0.18 to 0.61 of 9144a3cb's p99 excess. `launch-night` misses its 17 s by 0.6 s.
These five are still 1.3 to 3.3 times a perfect swarm. [The short scenarios](the-simulation-against-the-lab.md) gained far less, and [a launch on separate machines](flat-routing-on-real-packets.md) gained nothing.

**Problem.** Every change to the scheduler since 9144a3cb was chosen in simulation, some on cut-down copies of these very scenarios. [One lab run](launch-night-in-the-lab.md) had already shown that a short simulation can hide the slowest turns.

## The runs

    kestrel-lab run scenarios/NAME.yaml --no-profile --seed 161 --out DIR

*New* is b3648076. After it the scheduler changed only in [whom a seed refers chats to](referred-to-liars.md), and in dropping a rule for old peers.
Each scenario takes 30 to 100 minutes, so each ran once, with old and new side by side on cores that other lab runs shared. No simulation had used seed 161. No turn was wrong or failed, and no run in this table was void.

| seconds | p99 excess, old | new | share | bar | simulated share | perfect | mean, old | new | median, old | new |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `launch-night`, `--slow 5` | 33.6 | 17.6 | **0.52** | 0.5, or 17 s | 0.47 | 5.4 | | 5.3 | | 4.0 |
| a fifth of `release-night` | 296.7 | 135.2 | 0.46 | 0.6 | 0.62 | 55.3 | 105.3 | 74.2 | 101.9 | 90.4 |
| `real-launch` | 260.2 | 157.8 | 0.61 | 0.7 | 0.64 | 70.9 | 107.7 | 82.2 | 86.9 | 96.7 |
| `flagship` | 299.8 | 110.6 | 0.37 | 0.4 | 0.37 | 72.1 | 181.6 | 57.7 | 178.2 | 54.8 |
| `real-day` | 83.0 | 15.3 | 0.18 | 0.25 | 0.15 | 12.1 | 17.1 | 4.2 | 22.9 | 4.1 |

- `launch-night`'s old figure is of another seed, so its share is rough.
- `release-night` had seed 151, on which 3151d0bc had run once, with 174.5 s. Its old run was earlier, at `--slow 3`, and its new one at `--slow 2`.
- The last three have under 100 turns, so their p99 is their worst turn. In simulation `flagship` missed its bar on two seeds of three.
- `real-launch`'s median rose by 10 s.

Two fifths of `release-night` also ran, on seed 161 and in real time, for the new build alone. Its 800 turns had a p99 excess of 209.1 s, where a perfect swarm has 145.4, and a mean of 72.9 s against 30.5. The lag was 40 ms.
It took 39 minutes on shared cores. A larger fraction should fit 90 minutes at `--slow 2` on a whole machine, and we did not run one.

## Where the seconds went, and where they still go

These are the causes that the lab gives for the slowest 1% of turns, old and then new. *Surplus* is time spent receiving bytes that the turn did not need, and *tail* is the wait for a slice's last chunks.

| seconds | surplus | queue | tail | seed |
|---|--:|--:|--:|--:|
| a fifth of `release-night` | 108, 2 | 184, 70 | 27, 49 | 0, 26 |
| `real-launch` | 35, 1 | 168, 85 | 55, 71 | |
| `flagship` | 242, 14 | 28, 45 | 24, 43 | 3, 6 |
| `real-day` | 77, 1 | 4, 6 | 1, 3 | |
| `launch-night`, new only | 0.2 | 11 | 7 | 0.7 |

- [Guessing only when it pays](guessing.md) is all of the gain in `flagship` and `real-day`. In the two crowded launches, shorter queues gained about as much, or more.
- **The tail grew in all four,** and is now a fifth to nearly a half of the excess. A likely reason is that a chat which fetches less ahead stops more often. We would work on that next: [a reply's stops](a-replys-stops.md) has what a round trip allows.
- At the peak, needed bytes filled 89% of all uplink in `launch-night` and `real-launch`. In `release-night` they filled 74%, and 18% stood idle. [Carrier NAT](carrier-nat.md) is the limit there: the p99 of chats behind it fell from 328 to 157 s, and that of open ones from 152 to 122.

## Deaths at the peak of `real-launch`

At 600 s, when the last chatter has arrived, the seed, one tracker and the busiest fifth of the donors were killed for 20 s.

| seconds | p99 excess, quiet | with the deaths | mean, quiet | with the deaths |
|---|--:|--:|--:|--:|
| old | 260.2 | 272.5 | 107.7 | 116.9 |
| new | 157.8 | 174.6 | 82.2 | 92.6 |

Both lose less than the outage, probably because the whole model has left the seed by then. In `launch-small` it has not, and [the same deaths cost 37 s](the-simulation-against-the-lab.md#deaths-at-the-peak).
We first started these runs with the deaths at 500 s, and stopped them at once on seeing that the quiet run's peak came later.
