# A chat that could not be repeated offline

**Decision.** With the synthetic engine, each turn reads and verifies every slice that it uses, so a chatter notices rot while it can still fetch the slice again.
This stands. llama.cpp has [a remedy of its own](what-memory-hides.md).

**The problem.** On [a starved machine](rare-failures.md#on-a-starved-machine), `TestShortStorm` once found promise 3 broken. `main-chatter2` answered a turn, was cut off, and then could not repeat
it for lack of slice 56. The logs were gone. We suspected eviction, a slice that was used before it was durable, and a slow read taken for a bad one. It was none of those.

**Finding it.** The short storm always has seed 1, and a seed fixes each node's faults. That chatter's first three are: rot a third of its files as it runs, a second's cut, and repeat a turn alone, all within nine seconds.
We ran the test's storm five times, with the race detector and about two cores each. One run gave the same error, down to the slice. Its log had the cause:

    --- 14:07:52.502 rot while running
    --- 14:08:01.391 restart alone
    --- 14:08:13.035 starting, with its clock off by 0s
    14:08:15.413 dropping a slice ... chunk 2 of slice a8d8f74e983d: bytes do not match the manifest

The slice had rotted before the turn, while peers were in reach, and the turn had not noticed. On a quick machine, the turns of those nine seconds push the rotten files out of the small cache first.
Two more of the five lost a dense slice in the same way, which the checker [had been taught to excuse](checker-from-outside.md#where-the-checker-itself-was-wrong).

**Two things hid the damage.**

- The synthetic engine [keeps a digest](synthetic-engine.md) of each slice, and never read that slice again.
- The store keeps files open, with their chunks' hashes in memory. So even a read missed rot in those hashes, or a deleted file. We found this one by reading the code.

`TestAChatRepairsWhatWasDamagedUnderARunningChatter` fails while either is left.

| option | why, or why not |
|---|---|
| Excuse experts too, since no program can read bytes that were destroyed | The chatter had the chance to fetch them again, and the check would be weaker. |
| Look at each file's size and time of change | It would pass the storm, whose rot is a write. Real rot changes neither. |
| Scrub a chatter's cache in the background | It narrows the gap, but promises nothing about the turn just answered. |
| **Each turn reads once all that it uses, from files opened afresh** | A reply then shows that the disk has what it needs. |

The checker's excuse is gone: now any repeat that fails breaks promise 3. A short storm that fails prints the logs of the nodes that it blames, and keeps its record.
Afterwards we ran 22 short storms with the race detector and one or two cores each, eight of them on seed 1. None broke a promise, in 10,396 turns.

**The price** is that a later turn verifies its slices again. In `BenchmarkWarmChat`, a running process now takes 1.5 s over a chat that uses 2 GB of weights, on a shared machine, where it had taken 12 ms.
The full file takes 0.5 s, since it is read again too. Reading may overlap the time that the engine pretends to compute, and whatever outlasts that counts as a stall. In one run each of `mishaps`,
at the lab's usual scale, the median excess of the 18 later turns was 0.63 s before and 0.60 s after; their mean was 1.3 and 1.7 s. First turns read no more than they did.

**llama.cpp came later.** Reading again all that it has in memory would be gigabytes a turn, for a real user. [It has a remedy of its own](what-memory-hides.md).
