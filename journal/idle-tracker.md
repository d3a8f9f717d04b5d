# How a tracker with many slices rests

**Decision.** While nothing changes, a tracker with over 50,000 slices plans ever more seldom, down to once in 15 s. A change has it plan at the next tick. This stands.

## The problem

With 750,000 slices and 13 peers, a tracker used 0.15 of a core; another measurement had found a third. In its profile the planner's survey was 55%, the search for slices that had lost a copy 38%,
and the sum of missing bytes 3%. Each reads every slice, the first two four times a second, and the time goes on missed caches.

## Options

    load run -release -peers 13 -slices 750000 -join 1s -for 90s

The 13 peers look up and use 1.4 slices a second between them. The 90 s begin when the tracker has caught up, so they include its slowing down. The first and third rows were run alternately, on a busy machine.

| option | cores | |
|---|---|---|
| plan at every tick | 0.14, 0.16, 0.18 | |
| rest until any report has news | 0.14 | lost: one chat keeps the tracker awake |
| rest until a donor or a seed changes | 0.01, 0.01, 0.01 | chosen |
| never plan until something changes | not built | The planner has many waits of its own, and a forgotten one would stop repairs for good. |
| keep the lists of needy slices up to date, with no survey | not built | It would also help a busy tracker. But a slice's need depends on the whole pool and on its layer's votes, and planning was only 4% of three trackers' time in [a release](demand-patches.md). |

Our wrong guess was that any news must wake the planner. Chats' votes bear only on copies beyond the promised three. A chatter's slices matter only while some promised copy is missing, and do wake it then.

## What it costs

The gap is a quarter of the time since the last change, and at most 20 µs for each slice, or 15 s. These can be that much later: copies that follow popularity, those that wait for a donor's grace or for the pace of copying,
and those that wait for free space that has less than doubled. The tracker does not rest while any order is open or a donor is leaving, nor for 30 s after a change if a promised copy is missing.
A swarm of thousands of donors always has open orders, so its trackers never rest.
