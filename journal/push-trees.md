# Pushing a scarce slice down a tree

**Decision.** A busy holder does not push its slices to idle donors. We tried that in the simulation, and it gained nothing. Commit bb0689b has the trial. This stands.

## The problem

In a large swarm each slice has a few holders, often on slow uplinks. A crowd moves through the layers at the speed of the scarcest slice's holders, while about a quarter of all uplink idles on donors
that hold nothing hot. Those donors have few chatters for neighbours, so they hear too few [wishes](fetching-for-neighbours.md) to help.

| design | |
|---|---|
| senders grant credit | It orders the queue at a holder, which the uploader does already. It brings in no idle uplink. |
| coded chunks | They cure rare chunks and duplicates, but overfetch is only 1.01 here. A recoded chunk could not be checked against the manifest either. |
| **a tree that the holder grows** | tried: it knows that it is the bottleneck, and for which slice |

## The trial

A holder whose uplink is full notes which chats ask for each slice, and how much uplink they know of elsewhere. When several ask for a scarce one, it finds up to three idle donors through a tracker, and
makes them *branches*. It sends each a different stripe, ahead of all other asks, and tells the chats to dial them. A branch keeps its stripe in memory, and passes each chunk on as it comes.
Each holder pushes only its share of the slice, by uplink, so that between them they push it about once.

These are the 13 large swarms from 202 to 224 that begin with the model in place, on the scheduler of f6eb299. No turn failed. The first row is
`kestrel-lab sweep swarms/ --no-profile --vs schedule.tree.askers=2`.

| | p99 ratio | its change, with a 95% interval | mean ratio | dials for each GB |
|---|---|---|---|---|
| a tree once two chats ask | 3.67 | +0.21 (−0.04 to +0.68) | 2.68 | 129 |
| once three ask, and three times as much is pushed | 3.55 | +0.09 (−0.19 to +0.46) | 2.69 | 119 |
| once two ask, and a branch ranks only as the latest chat | 3.55 | +0.09 (−0.12 to +0.38) | 2.61 | 128 |
| once four ask, twice as much, and only for the scarcest slices | 3.34 | −0.12 (−0.44 to +0.08) | 2.63 | 103 |
| nothing is pushed, and the chats only dial the idle donors | 3.37 | −0.10 (−0.37 to +0.06) | 2.63 | 134 |
| no trees | 3.46 | | 2.69 | 89 |

The same code without trees gave 3.40 a few commits earlier, so none of these changes is beyond the noise. On 57 small swarms from 201 to 259, the first row raises the p99 ratio by 0.014 (0.002 to 0.030).
At six large launches, where the seed grew trees too, it raises the p99 ratio from 1.20 to 1.25, and the mean ratio from 1.29 to 1.35.

## Why it loses

The slowest turns in these swarms are the first few. A tree costs its root one copy, and that comes out of the uplink that the chat in front is waiting for.
It is repaid only to those who come behind, for whom the chat in front is about to be a source anyway. In swarm 205 the slowest turn's excess rose from 62 s to 79, and its wait for busy holders from 31 s to 53.

In a long crowd the tree does move traffic from chatters to donors: in swarm 207, by 10 to 25% of what the chatters sent late in the run. But half of the slowest turns' excess there is the tail of a single awaited slice,
and a slice that one chat wants gets no tree.

We had guessed that the idle uplink was the prize. What these swarms lack is notice. A [usage profile](usage-profile.md) lets the first chatter ask for every layer at once, and takes 1.0 off the same ratio.
