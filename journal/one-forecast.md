# One forecast of each source

**Decision.** A source has one measured rate, which is what it would reach with the downlink to itself, and one forecast of when it will finish. That forecast decides what the source is asked for,
and one rule moves the chunks that it shows to be late. No chunk is asked of two sources. This stands. It replaced the deal of a stop, the first hedger and [the endgame](endgame.md), which e4034fa7 has. [A simpler deal](a-miss-and-its-guesses.md) has since come back.
[Seven more rules](the-receivers-rules.md) went later.

## The problem

We printed every ask, cancellation and arrival of a reply in `stops`, on virtual packets. The deal gave a stop to three fast donors. 0.18 s later the hedger took chunks from them, and gave those to donors of 6 Mbit/s.
The endgame then moved them back. The hedger judged a source by its share of our downlink, so any fast source that we held back seemed slow. The deal and the endgame used a second measure, which did not have that fault.
In `flat-machines`, a sixth of all chunks were moved.

## Options

Simulated, as p99 / mean excess in seconds. `flat-machines` is the mean of seeds 171 to 174, and `stops` of seeds 11 to 16. Luck alone moves the first by 2%. Each row adds to the one above.

| | `flat-machines` | its duplicates, % of the peak | `stops` |
|---|--:|--:|--:|
| e4034fa7 | 45.3 / 24.1 | 1.9 | 11.7 / 9.7 |
| the endgame at all times, and the hedger only for silent sources | 41.7 / 23.1 | 1.3 | 9.9 / 8.4 |
| one rate, and chunks only moved, never asked twice | 41.0 / 22.8 | 0.9 | 8.7 / 8.0 |
| **no deal** (7bb64bf8) | 42.3 / 23.1 | 1.0 | 8.8 / 8.1 |

The deal is worth 1 to 3% of `flat-machines`, which is about the noise. It was worth nothing on 24 drawn swarms, and lost on packets: `stops` with seed 11 gave 10.6 / 9.4 with it and 9.4 / 8.5 without.
A source that keeps up is now taken at its word, so its ordinary window holds most of a stop.

**A lost packet is not lateness.** With 1% loss nearly every chunk of 180 packets loses one, and so arrives a round trip late. Allowing for that took `stops` on packets from 10.0 / 8.3 to 9.5 / 7.8, over seeds 12 to 15.

**A guess is cheaper than we thought, and `TurnPrice` is now 0.5.** It was 0.8, because a guess that is asked for in a gap mostly arrives with the next stop. The price at a source that others need stays at 1.6 in all.

| `stops` on virtual packets | before | after |
|---|--:|--:|
| from 0.8 to 0.5, seed 11 | 9.4 / 8.5 | 7.9 / 6.8 |
| from 0.5 to 0.3, seeds 12 to 15 | 9.5 / 7.8 | 8.1 / 6.3 |

**The price of 0.3 shipped at 9c0b2a4f, and was taken back.** It did well on 24 drawn swarms too, but it took the simulated p99 of `real-day` from 15 to 24 s, in wrong guesses.
We suspect that it suits `stops` only because the forecast expects a reply of 32 tokens, and those have 100. A better forecast of a reply's length is then the way to the aim of 7 s.

| the worst excess of `stops` on virtual packets, fresh seeds | 21 | 22 | 23 | 24 |
|---|--:|--:|--:|--:|
| e4034fa7 | 11.1 | 11.7 | 10.1 | 10.5 |
| 9c0b2a4f, at 0.3 | 5.9 | 7.0 | 5.7 | 8.5 |
| **6aaab5e9, at 0.5** | 9.7 | 8.5 | 9.4 | 8.2 |

The last two rows also have a leaner transport. Without that, the first table's last row and a price of 0.5 took `flat-machines` on packets from 36.2 / 20.5 to 34.1 / 19.3 (seed 171).
Pulls on fast links are unchanged: the medians of three at e4034fa7 and 9c0b2a4f are 5.7 and 5.8 Gbit/s from four volunteers, and 4.6 and 4.5 on a LAN.

## What failed

| trial | result |
|---|---|
| the plain measured rate, with no source taken at its word | `stops` 10.4 / 8.7 against 8.7 / 8.0 |
| cheaper moves for chunks that cannot be under way yet, with a margin for busy sources | `flat-machines` 42.4 / 23.9 against 42.3 / 23.1, with twice the duplicates |
| a source's share of the downlink by what it owes, as [the grants](downlink-grants.md) have it | `flat-half` on packets, two seeds: 22.5 / 11.0 against 24.8 / 11.0; 2% worse in simulation. Not kept. |
| moves that must gain three times as much; half as many guesses in flight | `stops` on packets 8.3 / 6.5, and with both 8.7 / 7.4, against 8.1 / 6.3 |
| penalizing a source only if its batch is overdue | Thirty silent neighbours kept a chat from the seed, in one of the liars' stories. Losing the last ask is now what counts, since that resets the silence. The story then failed again at another price: their claimed uplinks made the seed seem needless. |
| counting no uplink of a source that has failed twice (6aaab5e9) | It fixes that, but in a crowd honest sources fail too. So such an uplink is left out only while the chat gets nothing. |

We did not build one thing that might halve the remaining duplicates. A receiver sees a message's header a chunk's time before its end, and so could know which chunks are under way.
