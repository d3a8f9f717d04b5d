# Real peers at the target's size

**Decision.** Three trackers and one seed carry the whole target with their default settings, and need no redesign: 23,000 real peers gave 20,000 right replies, with the seed and each tracker killed at the peak.
What broke, in a faster crowd, was the seed's scheduler, whose work at each event grew with the crowd. It now [serves from a shortlist](#the-seed-in-a-faster-crowd) (11b1f86f). This stands.

## The question

Do the servers carry 3,000 donors, 10,000 chatters who came earlier, and 10,000 who arrive in 30 minutes? Is every reply right when they die at the peak? What saturates first?

One machine cannot say. On three cores, a chatter in a turn took 0.03 cores and 14 MB, and a chunk 270 µs in all, so the target's peak came to about 200 cores and 400 GB.
The load test has make-believe peers and no seed, and the simulation has no sockets, locks or processors. A rehearsal with a tenth of the swarm kept four machines of 8 cores 80% busy, so the whole got 44.

A second question came up during that run, in which the seed had all its connections and used a whole core, under one lock. Where does it break if the crowd comes faster, and what if every tracker then dies?
That takes over 4,000 chatters at once, and so 20 machines, for five minutes.

A third came after the network layer had changed, with punching and interjections. Is every reply still right, also if the seed dies while it is the only source? That takes the same 48 machines, for the first 960 s. [It is.](#the-second-run)

## What was real

`lab/fleet` runs each node as a process with the product's packages. The 48 machines were virtual ones, on AMD EPYC, whose speeds differed by a factor of two and changed during the run.

| | how it was played |
|---|---|
| addresses | Each node had a public-looking /24 of its own, and no LAN. No two shared a carrier's NAT. |
| delays and NAT | On the packets, under Linux's TCP and real QUIC: each link's own delay, cone and symmetric routers, and 30% of cone pairs that cannot punch. No random loss, as in the scenario. |
| rates | The slices had 5 kB, with as many chunks as real ones. A pacer in each node charged each byte of weights as a thousand, so chats lasted and overlapped as real ones would. |
| the governor | **It did not run,** and nodes were told their true rates. Weights went over TCP unless punched. [One run](#with-quic-and-the-governor) had it. |
| disks | In memory. In the rehearsal, 400 nodes shared one journal, and more than one thread of each chatter was always waiting for it. |
| the earlier chatters | They held nothing and asked nothing, but helped. They sent 11% of all weights, which the perfect swarm below does not have. |

*Options that we passed over.* Unpaced tiny slices end a chat in seconds, so a few hundred would be under way in place of 4,500. Splitting the emulated links' arbiter among machines would have left NAT a mere gate on dials.
A tunnel in the kernel has no delay without netem, and pays for each small packet, where the carrier sends them in bundles.

## Where the time went

One run of `target.yaml`, seed 102, with no profile, on the product as of c652f087, which is before the shortlist and that day's changes to the scheduler. The seed and a tracker were killed at 480 s, and the other trackers at 600 and 720 s, each for 20 s.
**Of 20,000 turns none was wrong and none failed.** No node crashed or logged a warning.

**The limit** is counted in two ways. A turn's *floor* is the time that its own downlink needs for the slices that the reference engine asked for, plus its computing.
The *perfect swarm* is the fluid one, with the same links, arrivals and needs. A typical first chat took 375 s, against 334 in the perfect swarm and a floor of 309. The last turn ended at 3,274 s.

| seconds | half | 90% | last |
|---|--:|--:|--:|
| 13,000 early peers, started within 10 s: a donor has joined; a chatter has | 1.9; 1.2 | 2.7; 3.4 | 11; 13 |
| **from an arrival's start:** it has a tracker | 0.2 | 0.4 | 7 |
| catalogue and manifest | 0.5 | 1.4 | 13 |
| first lookup answered (one chatter in ten) | 0.6 | 1.4 | 11 |
| dense weights; the floor of that phase | 42; 40 | 125; 120 | 270; 120 |
| first token | 256 | 776 | 1,852 |
| the reply | **375** | **1,067** | **1,991** |
| in the perfect swarm; the floor | 334; 309 | 1,018; 978 | 1,393; 1,355 |
| **on the run's clock:** a first chat has ended; in the perfect swarm | 1,001; 948 | 1,771; 1,727 | 3,017; 3,000 |
| a donor has 90% of all that it ever gets | 905 | 1,755 | 3,275 |
| every slice has three copies, by the trackers; the seed needs 176 s to send one | | | 225 |
| **from a server's restart,** to the next 5 s: a tracker has its 17,500 to 19,200 peers again | 10 | 15 | 15 |
| it gives orders | | | 30 |
| the seed has as many neighbours as before, who come only as they need it | 100 | 245 | 290 |

| single requests, in seconds | typical | slowest 1% |
|---|--:|--:|
| a lookup (255,000 timed; a round trip is about 0.05) | 0.06 | 1.4 |
| a slice that alone stops a turn | 0.23 | 0.90 |
| excess of a turn, on all 44 machines | 46 | **417** |
| on the 34 machines whose turns waited for a core under a quarter of the time | 44 | **115** |
| on the 18 where that was under 15% | 42 | 110 |
| in the perfect swarm | 18 | 55 |

| share of a turn's time | the 90% with least excess | the 1% with most |
|---|--:|--:|
| computing tokens | 0.5% | 0.2% |
| receiving at the downlink's full rate | 85.5% | 35% |
| waiting for its turn at the sources | 6.8% | 34% |
| waiting for a layer's last chunks | 6.6% | 24% |
| waiting for the seed | 0.1% | 1.8% |
| waiting for start-up, lookups, dials and retries | 0.2% | 1.3% |
| unexplained, which includes the disk | 0.3% | 3.1% |
| *meanwhile,* the process is on a core; its threads wait for one; they wait for the disk | 3%; 17%; 2% | 3%; **98%**; 1% |

The seed sent at its full rate while chatters arrived. From 360 to 900 s the volunteers sent 1.1 Tbit/s at real size, which is under a third of their uplinks.

**Why the last were last.**

- *A slower machine.* All 200 of the slowest turns ran on one machine of the 44, whose nodes waited for a core 91% of the time. So 417 s measures our machines. Even the best of them made nodes wait, so 110 s is a ceiling too.
- *Arriving first.* On the 34 machines, half of the slowest 1% began in the first 80 s. They lost 45 s in queues, 45 s on last chunks and 26 s at the seed.
- *NAT.* The median excess was 30 s for open chatters, 46 behind a cone and 59 behind a symmetric NAT. The simulation had said that NAT hardly matters in a large crowd.
- *More work.* The run's own tail is late arrivals on slow links. No turn that began after 1,800 s had an excess of over 40 s.
- *Not the kills.* The median excess of the turns that began in each minute fell steadily through them. But the model had left the seed by then.
- *One unplanned fault.* The machine of the tracker that had the lookups ran out of CPU for two minutes. Lookups of over a second were 3.5% in the turns that overlapped that, and 0.2% in the rest.

## What the servers needed

| at its peak | |
|---|---|
| the swarm | 19,657 nodes up, 4,591 in a turn, a million packets a second, and **13,200 dials a second,** counting each attempt, against the simulation's 7,100 |
| a tracker | 0.3 to 1.2 cores, and 2.1 in the 5 s after the model was published; 570 MB |
| the seed | 1.1 cores, 208 MB, and 3,997 neighbours from 195 s on |
| a chatter in a turn; a donor; an idle chatter | 0.04 cores and 18 MB; 0.006 and 10 MB; 0.001 and 6 MB |

*Two wrong guesses.* We expected introductions to saturate first, but passing a call on is one lookup in a map. And we expected the seed to reach 8,000 neighbours, which is the scheduler's limit and so the simulation's.
The real seed stops at its host's 4,000 connections, and then drops an idle one for each caller. We left that, since a neighbour over QUIC costs it 150 kB.

## The seed in a faster crowd

We changed `target.yaml` to 6,000 arrivals in 60 s, 600 donors, a seed of 100 Mbit/s, and a model of 1.5 GB (8 layers of 32 experts, two picked). All three trackers were killed at 110 s, for 45 s.
The swarm collapsed, though no chat had failed yet when we stopped it. The seed held its scheduler's lock 97% of the time:

- 62% went to ranking every ask of every requester, at every event. Both the asks and the events grow with the crowd.
- 28% went to finding an idle neighbour for each caller, which counted all 4,000 by network first.

Now a crowd of over 256 is ranked in 16 heats, once in every 40 µs for each requester, and only the heats' winners compete in between. A full node keeps its neighbours by network, and looks at 128 others for a caller.

| one run each, seed 103 | 7bb64bf8 | with both changes |
|---|--:|--:|
| turns over after 280 s, of 12,000 | **0** | **12,000,** the last at 268 s, all right |
| the lock is held | 97% | 8% |
| CPU for ranking; for finding an idle neighbour | 173 s; 79 s | 10 s; 4 s |
| p99 excess, where a perfect swarm with no outage has 102 s | | 161 s |
| one event with 4,000 requesters, by `BenchmarkBesiegedSeed`: the shortlist alone | 8,600 µs | 36 µs |

The two changes were not run apart. The chatters' machines were about 90% busy in both runs. The shortlist's price is that a new request may wait 160 ms to be seen.
In a simulation of that scenario with 900 chatters, where processors are free, the p99 ratio on two seeds was 1.033 and 1.013 without it, and 1.029 and 1.012 with it.

We did not keep a sorted queue, because each batch changes the rank of everyone who asks for the same chunks, which in a launch is everyone. Merely resting after a ranking that found the link full would still cost two rankings for each batch.

### With QUIC and the governor

The same crowd ran with `-weightless` and a seed of 10 Mbit/s, at 11b1f86f. All 12,000 replies were right, and the last came at 177 s. **The run is void** for its times, since the chatters' machines were overloaded.
The seed took 2 cores and 620 MB for 4,000 QUIC connections, and held its lock 47% of the time.

## The second run

`lab/fleet/target.sh` ran 6e6b2b4b with seed 9404, to 960 s. It killed the seed at 120 s, while that was the only source, and the trackers at 480, 600 and 720 s, each for 20 s.
**Of the 6,960 turns that had ended, none was wrong. None failed, and no node crashed.** The 5,000 that were under way are not judged. **The run is void for its times,** since over 1% of the packets were late.

| | the first run | the second |
|---|--:|--:|
| a typical turn's threads wait for a core | 17% | 36% |
| excess of a turn: typical; the slowest 1% | 46; 417 | 124; 333 |
| in the perfect swarm | 18; 55 | 17; 48 |
| a lookup: typical; the slowest 1% | 0.06; 1.4 | 0.11; 22 |
| a chatter in a turn, in cores | 0.04 | 0.035 |
| the seed, in cores | 1.1 | 0.3 |
| from its restart, the seed has 90% of its neighbours again | 245 s | 45 s |
| a tracker has all its peers again; it gives orders | 15; 30 s | 30 to 40; 35 to 105 s |

A machine's mean excess followed its wait for a core, from 90 s at a fifth to 350 s at four fifths. The trackers' machines were full too, though a tracker itself took little over one core of four.
Other machines of that pool lost up to 48% of their time to their hosts' other guests in the same hour. **So we blame the machines, but this run cannot rule out that the product got slower.**
The columns also differ in their turns, since the second has only those of the peak.

## What failed

**The first try at a second run never began.**
Each machine started it as soon as its own part of the first run had ended, and all then waited in silence for eleven minutes, on 368 cores. We infer that some had connected to a machine that was still ending the first run, on the same port.
The first meeting now has a time limit. Look at a run's first lines before you leave it.

**The load test could not offer 7,100 calls a second** while each ended in a handshake. [They now end at the introduction](calls-in-the-load-test.md).

## With no tracker at all

While the trackers were dead, the crowd of 6,000 went on at half its rate. The seed lost two thirds of its neighbours, and each donor dialled 15 times a second. We suspected the roll call, which begins long before it may copy anything.

We shrank that swarm to fit three cores: 90 chatters and 40 donors, on a ninth of the links' rates. A trial build let the seed have 60 connections and 30 members, and a donor 2 members.
All trackers were killed at 18 s. The figures are means from 30 to 60 s, of one run each, with hardly any late packets.

| | the chatters receive, kB/s | their dials a second | the donors' | the donors' cores | the seed's neighbours at the end |
|---|--:|--:|--:|--:|--:|
| no kill | 309 | 68 | 22 | 0.36 | 58 |
| the trackers die | 261 | 175 | 126 | 0.78 | 22 |
| with no roll call | 273 | 164 | 40 | 0.46 | 19 |
| with no stand-ins either | 265 | 86 | 25 | 0.25 | 58 |

**So the roll call is not the cause, and nothing was changed.** The rate falls by 14% with neither mechanism, and by 16% with both. The stand-ins do take the seed's neighbours, but it sent at its full rate all the same.
What the two cost is processor time, a third more than with trackers. That is a hundredth of a core on a real donor, but the large run's machines were 90% busy already, and we take that to have halved its rate.
The small swarm cannot prove it, since there everybody knows half of the others. Nor did we find what the 14% is. Donors get no orders for a model that is still leaving the seed, which is our guess.

## What stands in the way

- **Queues and last chunks** are nine tenths of the typical excess, while two thirds of the uplinks are unused. That is the scheduler's problem, and not the servers'.
- **The seed's `uplink.admit`** took two thirds of the lock's time in the run with QUIC, since it visited every connection that was writing, at each event. First copies that overtake had since made it do so once for each of those.
  With 2,000 lapsed writers and 100 on time, a decision took 0.24 ms, or 30 ms for a first copy. Asking once, and stopping when the newest writers have filled the link, makes that 0.010 and 0.024 ms. No crowd has run since.
- **The target has run to its end once,** and neither run had enough cores. `testdata/stampede.yaml` has not run since the shortlist's trials.
- **A clean p99** needs about twice the cores. Real slices at this size would move 190 TB.
