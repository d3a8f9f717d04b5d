# Making the simulation faster

**Decision.** The simulation gets faster only by changes that leave its results identical to the last bit, in the product's scheduler as much as in the model around it. Policies for real models' routing are explored on
small drawn swarms (`draw-swarm --flat`), and large ones are stopped early (`--until`). It has since been [put on all cores](simulation-on-all-cores.md), which changed the order of ties. We aimed at several times the speed, and got 1.3 to 1.8 times.

**Problem.** With real models' routing, 45 chatters took over three minutes of one core, and 300 did not finish in 48.

## What each change gained

The swarm is `flat-launch-404` with half its layers, 142 GB, under `sweep --no-profile`. Each build has the changes above it too. The times are CPU seconds of three rounds on one core of a busy machine, so single steps are near the noise.
The shares are of a CPU profile of that swarm, a day and a flagship together. After the changes, the three and `mishaps` had the same turns, repairs and traffic as before, digit for digit.

| change | seconds | its share of the profile |
|---|---|---|
| none (9144a3cb) | 8.9, 9.1, 10.3 | |
| huge pages for the heap | 8.2, 8.4, 9.0 | spread over everything |
| a counting sort of the likely slices, once for each list of a tracker's | 6.7, 7.4, 7.3 | polling: 7% to 3%; it was 27% in `release-night` at 0.05 |
| a source's room is worked out once, and not for each want | 9.9, 6.5, 7.0 | `refill`: 17% to 15% |
| a model's suppliers are listed once for each plan | 7.4, 6.3, 6.5 | `setDeadline`: 10% to 8% |
| no idle sweeps of accounts; cheaper gossip | 7.1, 7.0, 6.7 | `tell`: 7% to 5%. No gain shows in the times. |
| the model: arrays for maps, a warm wheel, the governor's decay factors kept | 6.2, 6.5, 6.5 | |
| the explainer tests sets of holders; the ledger of uplinks is added | 6.1, 7.1, 7.1 | both together take under 2% with `--explain` |

For whole runs, the old and new builds shared one core at the same time, so that both had the same noise. Each was run once, and printed the same timeline and causes.

| `kestrel-lab sim --no-profile`, CPU seconds | before | after |
|---|--:|--:|
| `real-launch` | 218 | 124 |
| `launch-small` | 85 | 53 |

`release-night` at 0.2, with 200 chatters, now takes 10 to 14 minutes. The first 240 s of `launch-night` take 11 minutes and 6 GB.

## Why it is not more

The profile is flat now: no function has over about 6% to itself. The cost is memory, and not arithmetic. That swarm makes 0.3 million uploads and 0.9 million wake-ups, and each wake-up comes to a node whose
neighbours, wants and maps have left the processor's cache. The lines that cost most are the first to touch a structure. A real node has its cache to itself, so packing the scheduler's structures would serve only the simulation.

## Wrong guesses, and what we left

- *We believed for a while that we had gained 2.6 times.* The old build had taken 21 s and the new one 8, ten minutes apart. But the old one took from 9 to 21 s, as the machine's other work came and went. Only alternate or simultaneous runs count.
- *We expected the explainer to be half of the time everywhere.* It asked every host about every awaited slice, which costs little with few hosts. In `real-launch` the old build took 214 s without it, and 218 with it.
- *Profile-guided compilation* gave 7.3 and 7.7 s against 11.8 and 8.3, and costs three CPU minutes for each new profile. We left it.
- *Running a node through a whole step at once* would keep it in the cache, since no link is quicker than a step. But a node wakes less than once in a step on average, and the order of ties would change every result. We did not try it.
- *Running a tick's schedulers in parallel* could repeat exactly, but they are 60% of the time. That bounds the gain at 1.8 times on four cores, which a sweep of four swarms uses better. We did not try it.

## Efficiency in the simulation and the lab

Both fill in the ledger of package `uplinks`. One run of each gave these shares of the uplinks at the peak. The lab's peak is longer, since it counts a chat that is computing as waiting.

| lab, simulation | peak, s | needed, % | to donors, % |
|---|---|---|---|
| `drawn-216` | 30, 24 | 78, 87 | 1, 1 |
| `drawn-211` | 4, 2 | 69, 67 | 25, 28 |
