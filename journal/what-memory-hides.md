# What llama.cpp holds in memory must be on the disk too

**Decision (stands).** The engine's child names every expert on which a turn depends. Before the turn ends, the parent checks those files and the dense ones,
and writes back from the child's memory any that are gone or damaged. The code is `internal/engine/llama/keeper.go`.

## The problem

Promise 3 says that what was fetched works offline after a restart. With room for half of fledgling, the 30th turn of a running chatter failed that in 20 trials of 20.
The child asked for an expert only when it was absent from memory. So the experts that every turn used were asked for once, looked the oldest to the store, and were evicted first.
Rot did the same harm: a file whose weights were in memory was not read again until the restart.

## How we hid it from ourselves

The storm found this. We blamed the remembered beginnings of prompts, and in `bf67ecc` made the checker restart such a chatter before the turn that it had to repeat.
That explanation was false. A prompt's last batch is never reused, the storm's prompts are one batch, and `cached_tokens` was 0 in every turn of the trials above.
The restart emptied the engine's memory, and so removed the very case that failed. Changing a fault test's workload until it passes is what our own rule forbids.
The restart has been deleted, and the storm's workload is what it was before.

Remembered beginnings can cause the same failure in long conversations, so each remembered batch now carries the list of its experts.

## The options

| option | why, or why not |
|---|---|
| Only tell the store of each use | It fixes the order of eviction, but not rot, nor an expert that left the disk during an earlier turn and is still in memory. It is part of the fix. |
| Fetch again whatever is missing | It downloads what the machine has. Offline, a chat that works from memory would wait for a minute and then fail. It remains as the last resort, for 15 s at most. |
| Read every file in every turn, as the synthetic engine does | A model that fills the RAM leaves none for the page cache. Each turn with a 30 GB model would read some 20 GB from the disk: by arithmetic, 40 s on a SATA SSD and minutes on a hard disk. |
| Only compare each file's time of change | It costs microseconds a file, but a failing disk does not change that time. |
| **Compare the times, and read within a budget** | A turn waits for the files that look changed or are missing, and for 128 MB of the others, the longest unread first. Those left, if they have not been read for ten minutes, are read in the background until the next turn begins. |

Dense slices are not kept as such. The child rebuilds one from the tensors, wherever they are, and from a copy of the header. The store verifies the result like any other bytes, so a mistake there costs only a fetch.

## What is still not covered

- Rot that leaves a file's time of change alone, in a turn of more than 128 MB, is repaired after the turn and not before its end. A restart with no network in between still fails the chat.
- A turn that needs more than `--cache` cannot be kept.
- A GPU does not log the picks of a layer that it holds in full, so all of that layer's experts count as used.

## The tests

The tests in `internal/engine/llama/offline_test.go` cover a full cache, files that are overwritten, rotten or deleted after the swarm has gone, and a remembered beginning. All of them fail without the keeper.
