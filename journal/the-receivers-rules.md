# Which of the receiver's rules still pay

**Decision.** Seven rules are gone, and one larger window in a crowd has replaced the standing asks. A stop's cost by the downlink, free dials of idle holders and the exceptions for slices with few sources stay. This stands.
Ten went at first, at f8112311, on the evidence of small swarms. [The whole target got two fifths slower](where-the-time-goes.md#what-only-the-full-size-showed), so they came back until [we had found why](#the-second-removal).

## The trials

All are simulated, with no profile. Each figure is the change in p99 / mean excess from the base, which is 7bb64bf8 with `TurnPrice=0.5` and shares of the downlink by debt. Luck alone moves the first and third columns by about 5%, and the others by 1 to 2%.

- *Night* is `launch-night` at 0.2 of its size, for 120 s, on seeds 101 to 103.
- *Flat* is `flat-machines` on seeds 204 to 215.
- *Quiet* is `real-day`, `home-links` and `walled-holders` on seeds 101 to 103.
- *Drawn* is 108 swarms of `kestrel-lab draw --max-gb 20`, from 440, 480 and 520 on.

| without | night, % | flat | quiet | drawn | |
|---|--:|--:|--:|--:|---|
| smaller batches in a reply; waits for our own uploads, for a load and for a source that was silent | 0 / −2 | +1 / 0 | +3 / +3 | −1 / 0 | removed, but for the load |
| early slices | −6 / 0 | 0 / 0 | +4 / +1 | −2 / −1 | removed |
| free dials of idle holders; scouts | −4 / −1 | 0 / 0 | −4 / −4 | −1 / 0 | the dials removed. Without scouts, a fill could not find what no neighbour has. |
| a held-up prompt's price; no unsure guess on a full downlink | −2 / −1 | −1 / +1 | +5 / 0 | 0 / +1 | the price removed |
| a late chat's claim on every source; a stop's cost by the downlink; two exceptions for slices with few sources; asking an origin for all that only it has | +1 / 0 | −1 / +1 | +2 / 0 | −2 / −2 | all but the last removed |
| free dials for a scarce miss; a faster ramp | −4 / +1 | 0 / −1 | 0 / +1 | 0 / 0 | kept: [the first](the-peak.md) showed only in a larger crowd, and the second is for fast links |
| rare misses | +3 / +6 | 0 / 0 | −1 / −4 | −1 / 0 | kept |
| `NewcomerS`, `ScarceS` and `PrefetchSlackS` | +2 / +10 | 0 / 0 | −1 / 0 | −1 / 0 | kept |
| standing asks and room for held asks, with 1.5 s more of window at volunteers | −3 / −7 | 0 / −2 | +23 / +14 | +2 / +1 | **the window ships, but only in a crowd** |
| the same and idle uplinks first, with a window of 2 s while the downlink is not full | +1 / −1 | −2 / −2 | +7 / +3 | 0 / 0 | |

The base itself is 6% worse than e4034fa7 in *night*'s mean, which the larger window wins back. The whole `launch-night` was not run, and early slices were [built for that](the-peak.md).

**A change to the simulator moved *night*.** 216845dc serves a batch that overtakes strictly first, as the real pacer does. All figures above are from before it. These are p99s on seeds 101 to 103.

| | the earlier simulator | since 216845dc |
|---|---|---|
| e4034fa7 | 20, 29, 27 | |
| 873dce94's scheduler | 25, 25, 31 | 40, 31, 34 |
| the same without 05f17ed1 | 24, 28, 27 | 34, 55, 41 |

Seed 102 gives either about 30 or about 60. We blamed `TurnPrice` first, and c19cc92d's message says so wrongly. Overtaking may cost the front of a launch more than we thought, and `OvertakeS` should be tried again.

## The second removal

Each rule got a switch. These are the target's first 400 s, simulated with seed 8301, one run each. Luck moves the 200th worst turn by about 4 s.

| without | the worst turn | the 200th worst | mean |
|---|--:|--:|--:|
| nothing | 240 | 78 | 25.2 |
| free dials of idle holders | 279 | 81 | 26.3 |
| the held-up price, a late chat's claim, the exceptions for few sources, the small waits, and a stop's cost by the downlink; with `TurnPrice=0.5` | 209 | 90 | 26.9 |
| those, early slices and standing asks | 296 | 95 | 22.4 |

So the dials, which we had blamed, were innocent. Two things cost the tail.

- **Probably a stop's cost by the downlink.** The slowest turns are all fast downlinks with hundreds of stops, and one cost for all ranks them below slow ones. With it and the old price, the other four rules showed no loss. We did not run it alone.
- **The window,** which keeps every uplink busy. The typical open turn was 5 s late and not 14, but the front, which lives on idle helpers, was 144 s late and not 114.
  [Fetching for the reply](first-copies.md) and [stops that overtake](the-slowest-turns.md) give the front its share back.

With both, the stop's cost and the seed's later simplifications, p99 was at least 48.4 s by 260 s, against 45.3 and 46.1 in two runs with all the rules. The typical open turn was 11 s late and not 15, and the slowest 1% of them 67 and not 76 to 83.
**At 400 s it was 70.3 s against 67.3, with a mean of 23.0 against 22.1,** so neither gained. The worst turn went from 216 s to 157. A like version without rare misses gave 62 s and a mean of 17, but [lost in `launch-night`](the-whole-target.md). All of `launch-night` to 150 s has the same mean as before, 8.5 s, and a worst turn of 50 against 46.

| the worst excess of `stops` on virtual packets | seed 9861 | 9862 | 9863 | 9864 |
|---|--:|--:|--:|--:|
| with the rules, and `TurnPrice=0.8` | 11.1 | 9.2 | 9.9 | 11.3 |
| without, at 0.5 | 6.6 | 6.9 | 11.3 | 7.9 |

The mean fell from 9.0 to 6.8 s. But the simulated p99 of `real-day` rose from 14.0 to 15.4 s over three seeds, with nearly the same changes.

**Swarms whose copies are spread thin need two of the nine,** which neither the target nor 120 drawn swarms showed. d90e839c lacked them, and the figures above are without them. These are simulated, as p99; mean.

| | seeds, from 9601 | all the rules | d90e839c | with free dials, and the exceptions for few sources |
|---|--:|--:|--:|--:|
| `tight-repair` | 2 | 5.4; 1.7 | 8.7; 2.1 | 5.9; 1.9 |
| `home-links` | 2 | 58; 26.8 | 68; 28.4 | 64; 27.0 |
| the same | 7 | 63; 30.0 | | 62; 31.0 |
| `walled-holders` | 7 | 64; 15.1 | | **78; 17.6** |

**The last row was a loss.** There all depends on helpers, which helped only while they were idle. With `CrowdAheadS=0` it is 68; 15.2, but with 0.5, or with standing asks in the window's place, about 74; 17.1.
We kept the window for the typical turn of large crowds. [A busy helper now relays too](relays.md#a-busy-helper-still-relays), which took that scenario to 16 s.

Three more were tried, and stay. Without rare misses, the record of passed chunks and `PrefetchSlackS`, the mean of all `launch-night` to 150 s went from 8.5 to 10.9.
Without `OverdueGain`, and with a source's rate remembered for longer, holders that had fallen silent kept a repair waiting for over 20 s, in one of the scripts.

## Wrong guesses

- **That random halves of 30 rules would rank them in four minutes.** With 119 mirrored pairs, each effect was good only to 2%, and one interaction swamped the rest: standing asks and the room for held asks do the same job,
  so either could go, but not both. That did suggest the one window.
- **That the window in a crowd replaces the room for held asks.** Without that room, `real-day` went from 15.1 / 3.7 s to 18.7 / 5.3. It is back.
- **That a larger window is harmless, since grants now guard the router.** At a seed of 200 Mbit/s that was the limit, it let repeats take the place of first copies, which fell from 180 Mbit/s to 120. Origins get the small window.
