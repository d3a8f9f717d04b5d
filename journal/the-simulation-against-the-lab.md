# The scheduler's simulated gains, checked in the lab

**Where it stands.** The lab confirms that `launch-small` and the guards gain, by less than the simulation said. `launch-small` misses its bar. Nothing was gained in p99 for a launch whose seed dies at the peak.
The large swarms' gain is neither confirmed nor refuted, since only one pair of runs was valid. No turn was wrong or failed, and no node crashed, in any run that finished.

Each figure is b3648076's excess as a share of 9144a3cb's, summed over the pairs in which both runs finished and neither was void. The *guards* are the scenarios that may each lose at most 10%, and must not lose in all. Mean excess must not rise.

| swarms | valid pairs | p99 | bar | p99 simulated | mean |
|---|--:|--:|--:|--:|--:|
| `launch-small` | 3 | **0.87** | 0.8 | [0.83](second-copies.md) | 0.83 |
| the same, with deaths at its peak | 3 | 1.03 | | | 0.94 |
| large drawn swarms | 1, of 16 wanted | 1.01 | 0.7 | [0.88](thin-swarms.md#the-whole-set-again) | 1.05 |
| small drawn swarms, without [one that was cut off](#a-small-swarm-that-was-cut-off) | 3 | 0.85 | 1.1 | | 0.96 |
| `bad-night` | 2 | 0.88 | 1.1 | | 0.84 |
| `home-links`, on kernel links | 3 | 0.91 | 1.1 | | **1.05** |
| `real-routing` | 1 | 0.94 | 1.1 | | 0.99 |
| `walled-in` | 1 | 0.95 | 1.1 | | 0.86 |
| `lone-reply` | 3 | 0.96 | 1.1 | 1.01 | 0.96 |
| `cold-tail` | 1 | 1.06 | 1.1 | | 0.90 |
| `donor-exodus` | 0 | | 1.1 | | |
| the named guards in all | 11 | 0.92 | 1 | [0.87](thin-swarms.md) | 0.97 |

The simulations were of earlier commits and other seeds, and their guards include `donor-exodus`. So the two columns agree in direction, and the gaps between them do not measure the simulation's error. The guards' bars are for three seeds, which only two of them got.

## Deaths at the peak

The swarm called `killed` below is `launch-small` with these events:

```yaml
events:
  - {at_s: 80, do: kill, who: seed, count: 1, for_s: 20}
  - {at_s: 80, do: kill, who: trackers, count: 1, for_s: 20}
  - {at_s: 80, do: kill, who: donors, share: 0.2, pick: busiest, for_s: 20}
```

| p99 excess on seeds 161 to 163, s | quiet | with the deaths |
|---|--:|--:|
| 9144a3cb | 23.8, 23.6, 20.6 | 54.3, 56.9, 52.4 |
| b3648076 | 18.8, 21.6, 18.8 | 58.8, 60.0, 49.4 |

An outage of 20 s adds 32 s to the old p99 and 37 s to the new, which undoes the whole gain. We have not traced where the seconds beyond the outage go.

## A small swarm that was cut off

On `drawn-165` the old build was done after 333 s. The new one had finished only 10 of 14 turns when our time limit cut it off, after 340 s. Leaving that pair out may flatter the small swarms' row.
We ran both again on a busy machine, where both were void, with 51 ms of lag. Their p99 and mean excess were 270.9 and 109.3 s for the old, and 223.1 and 102.2 for the new.

## What went wrong in measuring

- **Seven cores are too few for `launch-small` in real time.** It uses 3.3 on average, so we guessed that they would do. All nine new runs of it, `killed` and `bad-night` were void, and one old run.
- **The new build makes the lab lag more.** Its lag was the higher in 16 of those three swarms' 17 pairs, often twofold, though its nodes took about the same CPU in all. We do not know why.
- **The large swarms got too few cores.** The lab refused 162, 172, 174 and 176, which need 2.9 to 3.7 and had 2 or 3, and `donor-exodus`, which needs 4.4 and had 4. It accepted 164 on three, and both runs were void. Give each eight.
- **Spreading a model before the clock starts takes long, and varies.** It took 163 and 399 s in `large-163`. That is why the time limits cut off all six runs of `cold-tail` in the first batch, both of `large-171`, and one each of `large-175` and `lone-reply`. None had a failed turn by then.

## Every run

Old and new alternated on an otherwise idle virtual machine with 32 cores of an AMD EPYC, with the nodes' folders in memory. The drawn swarms were chosen by cost, before any had run: the four lightest launches and the four smallest models already spread among large swarms 161 to 176, and the four lightest of small swarms 161 to 165.

    scripts/draw-swarm N swarms [--large]
    kestrel-lab run FILE --no-profile --seed N --out DIR

Each cell is p99 excess, mean excess and p99 stall, in seconds. Lag is in ms, and a run with over 50 is void (marked *v*). The perfect p99 is the lower of the ideal and the best swarm's.

**The first batch** ran six swarms at once in real time, with a limit of 345 s. `launch-small` and `killed` had 7 cores each, `bad-night` 8, and `home-links` 6, with `--links kernel`. `lone-reply` and `cold-tail` shared 4.
The machine's host was busy during old 161, both runs of 162, and new 163.

| swarm | seed | perfect p99 | 9144a3cb | lag | b3648076 | lag |
|---|--:|--:|--:|--:|--:|--:|
| `bad-night` | 161 | 22.6 | *v* 74.8, 31.01, 178.8 | 66 | *v* 53.6, 25.01, 171.3 | 51 |
| `bad-night` | 162 | 21.1 | 57.7, 26.00, 171.4 | 47 | *v* 51.9, 23.42, 167.3 | 72 |
| `bad-night` | 163 | 23.0 | 64.8, 29.77, 177.6 | 33 | *v* 66.6, 27.21, 172.0 | 94 |
| `home-links` | 161 | 27.2 | 79.3, 43.23, 134.1 | 13 | 60.4, 36.62, 115.0 | 6 |
| `home-links` | 162 | 35.0 | 78.9, 41.34, 103.6 | 10 | 77.9, 47.03, 105.1 | 8 |
| `home-links` | 163 | 36.4 | 72.0, 32.53, 116.8 | 6 | 71.0, 39.33, 121.7 | 11 |
| `killed` | 161 | 11.5 | 59.3, 15.73, 145.3 | 39 | *v* 57.0, 15.04, 144.0 | 61 |
| `killed` | 162 | 12.5 | 57.9, 15.76, 144.1 | 36 | *v* 61.1, 16.19, 139.5 | 94 |
| `killed` | 163 | 10.5 | 56.5, 13.88, 140.6 | 20 | *v* 56.7, 15.01, 136.0 | 86 |
| `launch-small` | 161 | 11.5 | 22.5, 9.57, 140.8 | 39 | *v* 20.9, 8.50, 137.5 | 56 |
| `launch-small` | 162 | 12.5 | 23.6, 9.77, 141.3 | 39 | *v* 24.6, 8.95, 137.9 | 94 |
| `launch-small` | 163 | 10.5 | 20.7, 8.63, 137.8 | 20 | *v* 20.2, 8.03, 134.8 | 79 |
| `lone-reply` | 161 | 177.0 | 54.6, 54.59, 237.9 | 6 | 53.6, 53.57, 236.9 | 6 |
| `lone-reply` | 162 | 177.0 | 55.1, 55.13, 238.5 | 7 | cut off | |
| `lone-reply` | 163 | 177.0 | 53.1, 53.07, 236.4 | 5 | 53.4, 53.44, 236.8 | 14 |

**The second batch** had a quiet host, and a limit of 855 s. `launch-small`, `killed` and `bad-night` ran with [`--slow 2`](slower-clock.md), four to 12 cores, starting about 100 s apart. The small swarms and `lone-reply` joined them there after 480 s.
The rest ran in real time on cores of their own: 7 for a named swarm, and 3 for a large one.

| swarm | seed | perfect p99 | 9144a3cb | lag | b3648076 | lag |
|---|--:|--:|--:|--:|--:|--:|
| `bad-night` | 161 | 22.6 | 58.4, 27.57, 174.4 | 5 | 50.9, 23.48, 169.7 | 12 |
| `bad-night` | 162 | 21.1 | 52.7, 25.63, 169.6 | 8 | 46.8, 21.29, 165.1 | 13 |
| `cold-tail` | 161 | 2.8 | 8.0, 3.80, 115.7 | 4 | 8.5, 3.42, 114.6 | 4 |
| `drawn-161` | 161 | 11.8 | 25.2, 7.89, 166.9 | 5 | 24.0, 8.37, 166.9 | 4 |
| `drawn-163` | 163 | 69.5 | 125.5, 48.71, 183.9 | 3 | 103.9, 45.95, 165.0 | 4 |
| `drawn-164` | 164 | 1.4 | 3.7, 1.11, 100.6 | 3 | 2.7, 1.01, 101.0 | 4 |
| `drawn-165` | 165 | 118.8 | 245.9, 99.63, 291.2 | 3 | cut off | |
| `killed` | 161 | 11.5 | 54.3, 14.92, 143.6 | 6 | 58.8, 14.25, 143.2 | 12 |
| `killed` | 162 | 12.5 | 56.9, 15.35, 144.0 | 5 | 60.0, 14.86, 137.8 | 11 |
| `killed` | 163 | 10.5 | 52.4, 13.91, 141.4 | 8 | 49.4, 12.60, 134.3 | 13 |
| `large-163` | 163 | 11.1 | 47.5, 20.27, 284.9 | 18 | 48.1, 21.21, 283.3 | 26 |
| `large-164` | 164 | 158.9 | *v* 280.4, 173.07, 548.9 | 72 | *v* 218.4, 173.86, 484.6 | 94 |
| `large-175` | 175 | 4.3 | 46.1, 12.84, 329.9 | 10 | cut off | |
| `launch-small` | 161 | 11.5 | 23.8, 9.27, 140.9 | 4 | 18.8, 7.65, 136.9 | 5 |
| `launch-small` | 162 | 12.5 | 23.6, 9.52, 139.7 | 8 | 21.6, 7.77, 136.6 | 12 |
| `launch-small` | 163 | 10.5 | 20.6, 8.60, 138.0 | 4 | 18.8, 7.23, 135.5 | 5 |
| `lone-reply` | 162 | 177.0 | 57.7, 57.71, 241.0 | 5 | 52.0, 52.01, 235.3 | 4 |
| `real-routing` | 161 | 42.0 | 79.4, 29.94, 469.3 | 6 | 74.7, 29.70, 464.2 | 11 |
| `walled-in` | 161 | 7.0 | 9.4, 2.29, 132.5 | 4 | 8.9, 1.96, 132.5 | 4 |
