# Which of the receiver's rules still pay

**Decision, which was undone.** Ten rules went, and one larger window in a crowd replaced the standing asks. With [one forecast](one-forecast.md), that removed 24 tunable numbers and 530 lines; f8112311 has the result.
But every swarm below is small, and [the whole target got two fifths slower](where-the-time-goes.md#what-only-the-full-size-showed). So the rules are back, with the former `TurnPrice`. We have not found which of them a large crowd needs.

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

## Wrong guesses

- **That random halves of 30 rules would rank them in four minutes.** With 119 mirrored pairs, each effect was good only to 2%, and one interaction swamped the rest: standing asks and the room for held asks do the same job,
  so either could go, but not both. That did suggest the one window.
- **That the window in a crowd replaces the room for held asks.** Without that room, `real-day` went from 15.1 / 3.7 s to 18.7 / 5.3. It is back.
- **That a larger window is harmless, since grants now guard the router.** At a seed of 200 Mbit/s that was the limit, it let repeats take the place of first copies, which fell from 180 Mbit/s to 120. Origins get the small window.
