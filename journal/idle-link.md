# Using the link while the user types and reads

**Decision.** An idle link fetches what the next turn is likely to need, and a whole model if its user asks. This stands, and a model whose chats need most of it is now [fetched whole unasked](filling-the-link.md).

**Problem.** A chatter fetched nothing between turns, and nothing before its first message, although its link was idle. There was also no way to end up with the
whole model, short of waiting for `pull --all`.

## What it does

There are two goals, both fetched at the lowest class, so that every source serves them after every chat.

- **Likely**, for the model that was last chosen. The swarm's counts stay with the scheduler after the turn ends, and it goes on fetching, from neighbours only,
  the slices that are more likely than not. The dense weights are certain, so they are claimed outright, and may come from the seed.
- **Whole**, for the models that the user names. It is a pull that retries for ever, popular slices first.

We did not claim the likely experts outright as well. That would have been one mechanism instead of two, but a claim goes to the seed when no volunteer answers,
and a guess is not worth the seed's uplink. The price is that nothing is guessed in a swarm where only the seed has the model.

Neither evicts anything. Both stop at four fifths of the monthly cap: at the cap itself the machine pauses, so a background download would have ended its
owner's chats for the month. A goal names a version and not a name, so that a new version never starts a download of 300 GB unasked.

## Measured, in simulation

`real-routing` with `think_s: 60`, by `kestrel-lab sweep FILE --seeds 3 --set idlefetch=false --vs idlefetch=true`. Each cell is off, then on.

| seed | second turns' median stall | the same, for those that need a new slice | their mean stall, all | p99 excess | overfetch |
|---|---|---|---|---|---|
| 7 | 0, 0 s | 5.3, 1.4 s | 2.5, 2.0 s | 111, 109 s | 1.02, 1.05 |
| 8 | 0, 0 s | 6.5, 2.2 s | 3.2, 2.3 s | 94, 94 s | 1.02, 1.05 |
| 9 | 0, 0 s | 4.3, 1.6 s | 3.7, 2.8 s | 110, 110 s | 1.02, 1.05 |

We had aimed to cut the median stall of second turns by a third. That cannot be shown here, because only 49 to 67 of the 150 need any new slice, and the median is
zero either way. For those that do, it falls by two thirds. The mean falls by only a quarter: the long second turns are still long.

| | p99 ratio, off | change | 95% interval | overfetch |
|---|---|---|---|---|
| the 60 smallest of drawn swarms 1 to 100 | 1.80 | +0.02 | −0.02 to +0.06 | 1.056, 1.066 |
| `launch-small`, `cold-tail`, `walled-in`, `true-size`, three seeds each | 2.79 | −0.06 | −0.17 to +0.03 | 1.027, 1.027 |

Single runs moved both ways, by up to 3 s up and 7 s down. Fetching everything that a quarter of chats use, instead of half, gained little on a sixth of the
scenario (mean stall 3.54 and 0.81 s against 3.56 and 0.57 s), for an overfetch of 1.07 instead of 1.05. So the threshold stays at a half.
