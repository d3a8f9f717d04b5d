# One forecast of each source

**Decision.** A source has one measured rate, which is what it would reach with the downlink to itself, and one forecast of when it will finish. That forecast decides what the source is asked for,
and one rule moves the chunks that it shows to be late. No chunk is asked of two sources. This stands. It replaced the deal of a stop, the first hedger and [the endgame](endgame.md), which e4034fa7 has.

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
| **no deal** | 42.3 / 23.1 | 1.0 | 8.8 / 8.1 |
