# Relays: circuits, or fetch, verify and keep

**Decision.** When two peers cannot reach each other, a volunteer fetches the slice, verifies it and passes it on. Only trackers carry circuits, as the last resort.
This stands, but [wishes](scheduler-design.md#the-design) now do the job of the relay package described here, and a late chat may also use [a tracker's spare uplink](spare-circuits.md).

## The problem

Two peers behind NAT, one of them symmetric, have no direct path. If all of a slice's holders are out of a chatter's reach, a
third node must carry it, and that should not be the tracker. `walled-in` hardly shows this, because placement puts a copy of
each slice on a dialable donor. So we wrote `scenarios/walled-holders.yaml`: the seed and all 30 donors are behind symmetric NAT,
and only 20 of the 60 chatters can be dialled.

## What was built

- **Circuits** (in commit d923d74 with the first scheduler, and 9841bf7 with the second; removed by cabca57). A tracker
  names two dialable volunteers. The chatter dials one, which calls the holder, and the two ends run TLS through it. A volunteer
  carries 16 circuits, and the tracker takes the rest. They work as libp2p's circuits do but are our own code, since circuit v2
  needs libp2p's host.
- **Fetch and keep** (`internal/peer/relay`). The chatter asks three dialable volunteers, the best uplinks first, to fetch the slice.
  They become ordinary sources, and keep it.

## Measurements

`kestrel-lab run scenarios/walled-holders.yaml --seed N --out DIR`, with the first scheduler, on 32 cores. The six runs went side
by side; none was void, and no turn was wrong or failed. Each cell gives seeds 101, 102 and 103.

| | p99 excess, s | p50 excess, s | tracker share | relay share | overfetch |
|---|---|---|---|---|---|
| circuits | 86, 88, 79 | 28, 29, 25 | 6.6%, 5.4%, 5.3% | 15%, 16%, 15% | 1.07, 1.07, 1.09 |
| **fetch and keep** | **46, 60, 42** | **15, 17, 12** | **0, 0, 0** | **9%, 9%, 9%** | 1.36, 1.37, 1.39 |

The ideal's p99 is 1 to 3 s, so both are far from it. Opening circuits at once, instead of after 3 s without a chunk, changed
little: 69 s against 72 s in an earlier pair of runs.

**With the second scheduler the gap in p99 is gone**, and we have not found out why. These are single runs of seed 101; those
marked void shared the machine with too much else.

| | p99 excess, s | tracker share | relay share | overfetch |
|---|---|---|---|---|
| `walled-holders`, circuits (void: lag 51 ms) | 91 | 8.0% | 19% | 1.04 |
| `walled-holders`, fetch and keep (void: lag 61 ms) | 119 | 2.0% | 11% | 1.32 |
| the same with two volunteers an errand (void: lag 72 ms) | 91 | 1.7% | 10% | 1.22 |
| `walled-holders`, fetch and keep, at 2e03a59 | 98 | 1.6% | 10% | 1.30 |
| `walled-in`, circuits (void: lag 205 ms) | 126 | 0 | 0.3% | 1.02 |
| `walled-in`, fetch and keep (void: lag 205 ms) | 97 | 0 | 0 | 1.02 |

## Why fetch and keep won

It was quicker with one scheduler and about level with the other, and with both it took most of the load off the trackers. The
reasons are our reading of the code, and were not separated by experiment.

- A circuit outlives its need. Once open it is one more neighbour, used for popular slices that a direct peer also has, and it
  holds one of the volunteer's 16 places, so that later ones spill over to the tracker.
- Bytes in a circuit pass the volunteer's upload queue by, so an urgent chunk cannot go before an idle one.
- A circuit runs at the pace of one holder and one relay drawn at random. An errand draws on all holders, and on chosen volunteers.
- A volunteer that has kept a slice is a holder within everybody's reach.

It also meets two requirements that circuits could not. A relay passes on only slices of the signed catalogue, where two peers
could tunnel anything through a circuit; and relayed bytes come out of the one upload cap, where circuits had a second.

It costs a third more downloading by chatters in this scenario, because three volunteers each fetch the whole slice. It needs free
disk: a volunteer evicts nothing for an errand, so a full one declines. For the same reason **the tracker still uses circuits**,
as the last resort: it has no store. They are cut after two minutes, and are dialled only for a slice that no volunteer delivers.

## Sharing the dialable uplinks

In `walled-in` only the first turns of chatters behind symmetric NAT are slow: a median excess of 66 s, against 8 s behind cone NAT
and 5 s without (seed 101; the run was void, with a lag of 205 ms). Relays cannot help, since they use dialable uplinks too. At the
peak those come to 6.8 Gbit/s, and these chatters alone need 6.3. The figures below are p99 excess in a throwaway simulation of the
scheduler in virtual time, one run each. Like runs differ by about 10 s, and the two tables are of different schedulers.

| | `walled-in` 101 | `launch-small` 1 |
|---|---|---|
| nothing | 178 | 75 |
| symmetric chatters always gain 30 s of urgency, and may use the seed more | 93 to 125 | 88 to 89 |

| | `walled-in` 101 | `walled-in` 102 | `launch-small` 1 |
|---|---|---|---|
| nothing | 107 | 35 | 56 |
| they gain it only where they are 35% of a node's requesters | 102 | 34 | 46 |
| **and trackers steer others away from dialable peers where those are scarce** | **84** | **36** | **48** |

Always favouring them makes everybody else late where dialable uplinks are plentiful, so both rules apply only under scarcity.
The gain is small, and **the bar of 25 s over the ideal is missed** in both simulated seeds (the ideals are 17 s and 3 s).

In the lab at 2e03a59, `walled-in` with seed 102 and the five busiest donors killed at 120 s (the event cannot pick only dialable
ones) had no wrong or failed turn, a tracker share of 0 and a relay share of 0.02%. Its p99 excess was 73 s, against an ideal of 3 s.
The same seed was not run without the kill.

Wrong guesses: that a bonus of 8 s would do (it changed nothing, being smaller than the scheduler's other bonuses), and that
dialable donors were idle for want of popular slices (their uplinks were about 95% busy). What is left to gain: the seed sent
these chatters only 0.4 of its 1 Gbit/s, and donors fetching popular slices took 0.5 Gbit/s of the dialable uplinks.

## A busy helper still relays

**Decision.** A helper fetches a slice that a neighbour needs relayed however busy its uplink is, but [only a chat that is cut off asks a busy one](#only-a-chat-that-is-cut-off-asks-a-busy-helper). The spreading of popular slices waits for an idle uplink. This stands.

[A larger window in a crowd](the-receivers-rules.md#the-second-removal) had taken `walled-holders` from 64 to 78 s. It keeps every dialable uplink busy, and a helper whose load was over 0.7 ignored all wishes.
So a chat that could reach no holder waited until some helper fell idle, however late it was. The helper's queue already ranks chats by urgency, and its debt already bounds what it fetches, so the load need not decide.

| p99; mean excess of `walled-holders`, simulated, seeds 501 to 510 | |
|---|--:|
| only an idle helper relays | 67.9; 16.7 |
| a busy one too, if the wish is more urgent than every ask in its queue | 42.5; 12.3 |
| that, and a chat counts a quarter more of a busy helper's uplink as idle | 32.3; 11.8 |
| **any helper relays** | **15.9; 5.8** |

Our guess had been the second row. The rule that it refined was itself the fault, and had cost far more than the window did.

On virtual packets the scenario's start takes too long, since all copies pass through the trackers. So we shrank it: 12 donors, 8 dialable chatters and 16 others who arrive within 12 s for one turn each, and 4 layers of 24 experts of 10 MB.
Its seed can be dialled, and is killed at the start. No turn was wrong or failed.

| p99; mean excess | seed 601 | 602 | 603 |
|---|--:|--:|--:|
| before | 11.9; 5.3 | 14.8; 6.4 | 16.8; 6.6 |
| after | 7.2; 3.4 | 8.3; 5.3 | 13.5; 5.2 |
| simulated, before | 14.8; 5.7 | 11.1; 5.5 | 12.7; 5.0 |
| simulated, after | 7.0; 2.8 | 9.0; 4.5 | 11.0; 4.2 |

Chatters download about 6% more in that swarm. In these others the change is within luck. These are simulated.

| p99; mean excess | seeds | before | after |
|---|--:|--:|--:|
| `home-links` | 4 | 69.4; 31.2 | 66.4; 30.2 |
| `walled-in` | 2 | 10.9; 1.6 | 11.6; 1.7 |
| `launch-small` | 2 | 18.6; 5.6 | 19.9; 5.6 |
| `real-day` | 3 | 15.1; 3.5 | 15.1; 3.5 |
| the target's 200th worst turn at 400 s | 1 | 62.9 | 60.7 |

## Only a chat that is cut off asks a busy helper

**That rule, by itself, cost the main benchmark a seventh, and we shipped it without looking there.** It had passed five other scenarios and the target's front. Later changes were measured on top of it, so each seemed to gain.
The final timing on kernel links came out worse than the one before, and [a bisection](the-slowest-turns.md#on-kernel-links) found it.

A chat also asks for a relay when a slice merely comes slowly while some holder is out of reach. Busy helpers used to ignore those wishes, and now each took two uplinks for one delivery, in a crowd that is short of them.
The helper cannot tell the two kinds of wish apart, but the chat can.

| a chat asks a busy helper; simulated, p99; mean | `flat-machines`, seeds 9851 to 9853 | seeds 9851 to 9862 | `walled-holders`, seeds 501 and 502 | seeds 501 to 510 |
|---|--:|--:|--:|--:|
| always | 44.9; 25.9 | | 17.5 | 16.3; 6.0 |
| if the slice has stalled | 45.1; 25.9 | | 31.7; 9.9 | |
| if no neighbour supplies it | 40.2; 21.9 | | 27.7; 7.3 | |
| **that, and every holder is out of reach** | **38.6; 22.0** | **39.5; 23.7** | **28.8; 7.5** | **23.5; 6.9** |
| all three | 38.7; 21.8 | | 33.7; 9.9 | |
| busy helpers ignore all wishes, as before | 37.5; 21.4 | 39.2; 23.4 | 64.3 | 67.4; 16.8 |

So the narrow rule keeps most of the gain, and `flat-machines` is level with the old one. `home-links` gave 70.4; 35.6 against the old rule's 72.0; 35.2, on four seeds.
On virtual packets it takes 13% off the p99 of `flat-machines`, on four seeds that did not choose it. On 40 drawn swarms (9901 on, `--max-gb 10`), simulated against the old rule, the p99 ratio is level, at 1.44, and **the mean ratio is 2% worse.**
We took that cost for the swarms that are cut off. The target's front has not run with this rule.
