# Cheap turns

**Decision.** Without SMT, a model computes on all CPUs but one. A finished reply is evaluated for the next turn while nobody waits. A chunk that a process has verified twice is checked again by a keyed digest.
A turn reads its share of files again while it computes, and the threads sleep when it ends. This stands. A fresh history is still slower than llama-server's, and so is a reply on eight cores or fewer.

## On a quiet machine

    taskset -c 0-7 scripts/beside-llama-server.sh -read-ahead-kb 128,64

The model has eight layers of Qwen3-30B-A3B, with random weights. We could not get the source of our own llama.cpp, so stock is conda-forge's llama-server, build 9222, on our own ggml libraries. It has every core, and no repacking.
Each column is one run on an idle AMD EPYC virtual machine without SMT, **before the threads slept**. Ranges are of three turns. For the history, stock's disk read 2,048 kB ahead.

| | 4 cores | stock | 8 cores | stock | 16 cores | stock | aim |
|---|---|---|---|---|---|---|---|
| a short request, s | 0.29 (0.27 to 0.36) | 0.20 (0.15 to 0.27) | 0.20 (0.20 to 0.21) | 0.22 (0.21 to 0.23) | 0.17 | 0.16 (0.15 to 0.17) | 1.5 times: met |
| the next turn, s | 0.28 (0.25 to 0.31) | 0.19 (0.17 to 0.24) | 0.21 (0.20 to 0.23) | 0.17 (0.12 to 0.21) | 0.17 (0.16 to 0.18) | 0.08 (0.07 to 0.14) | twice: missed on 16 |
| a reply in RAM, tokens/s | 85 (79 to 86) | 101 (98 to 103) | 106 (99 to 112) | 121 (118 to 130) | 143 (131 to 155) | 136 (100 to 141) | 90%: missed on 4 and 8 |
| a history at 2.3 times RAM, s | 24.3 | 14.6 | 11.7 | 9.1 | 10.8 | 7.5 | stock's: missed |
| a reply there, tokens/s | 28.7 | 7.4; 7.6 | 30.2 | 8.1; 7.5 | 31.7 | 10.7; 8.2 | 3 times: 3.8, 3.7, 2.96 |
| CPU seconds after a short request | 1.0 | 0 | 1.8 | 0 | 2.7 | 0 | 2: missed on 16 |
| the same for an imported model | | | 3.0 | | 3.5 | | 2: missed |

Stock reached 17 tokens/s beyond the RAM [on another such machine](reading-ahead.md), where we had the same 31. So that ratio depends on the disk.
The imported model had answered only short requests, so many of its chunks had no seal yet.

**We had reported every row as missed, from three cores of an overloaded host.** There one trial differs tenfold between runs, and stock's short request took 0.2 to 7 s. No figure of spinning threads from a shared machine means anything.

## What each change gains

These first three were measured on the overloaded host.

**Threads.** Half the CPUs was meant as one for each core, and wasted half of a machine without SMT. The second thread gave 16 to 28 tokens/s.
A third gives a third more, and llama-server takes it. But its threads spin, and with a compiler on the same cores it fell to 2.8 tokens/s on Granite. Two threads beside a busy simulation kept 22 of their 28.
A first chat always has such a neighbour, in its own download, so one CPU stays free. The number cannot follow the load, since attention's last bits may depend on it.

**The next turn.** llama-server keeps the reply's keys. We cannot, since they were computed a token at a time, and a fresh evaluation must give the same bits.

| option | result |
|---|---|
| always evaluate the assistant's tokens one by one | Exact, and a fresh history would take as long as writing it did. Not built |
| **evaluate the likely next prompt while idle** | 4.1 s became 0.6, of which the second thread accounts for perhaps half. A turn that follows at once gains nothing |

That needs a batch to end with the reply, so a message now ends one at 128 tokens, and not 384. **This seems to cost a fresh history 13%,** in one pair of runs. The work fetches nothing, and stops within a layer when a request comes.
It is left out beyond the RAM, where a layer can outlast the time that a cancelled chat has, and for dense models, which have no place to stop.

**Seals.** GMAC under a secret key checks 6.8 GB/s on a core, and BLAKE3 3.4. A seal is made only at a chunk's second check, so a first chat pays nothing.
We expected the CPU after a turn to halve, and it fell by a fifth: the rest, we think, is copying from the page cache.

**Sleeping.** The CPU after a request grew by 0.14 s for each core. That was not checking: ggml's threads spin for about so long before they sleep, and llama-server ends its own with each graph. They are now paused when a chat ends.
With three threads and a whole file, the child took 0.20 to 0.27 s after a reply, and now takes none. That should leave about 0.7 s in the table's sixth row, and 2.2 and 1.7 in the last, which were not measured again.

**An idle slot.** A reply beyond the RAM read either 47 or 103 MB for each token, and we had suspected the seals. The control group's usage showed the arena at half its size.
A reply that is stopped, and asked for again at once, opens a second slot, which stays open. The arena took two slots for two chats, and kept a prompt's room free.
The benchmark stops a slow warm-up, so only slow runs had the fault, 56a64e4b's too. Counting only the slots that have a chat took the same trial from 97 MB to 47, and from 5 tokens/s to 15.

## What lost

**Lending the spare CPU while the machine is idle** ([the patch](archive/spare-cpu.patch)). The extra thread joined only operations that give each row to one thread, and rested for 5 s when the process had less processor time than its threads should.
All 14 test models kept their logits. But exactness would then rest on a list of operations, for every shape and CPU, with the load deciding which path ran. A miss would be a silent wrong answer, and the most to gain is one CPU in all.
On four cores `--threads 4` gave 93 tokens/s for 85, and the same turns. On three shared cores the patch gave 43 for 41, where three threads gave 58, and once fell to 2.6 without resting; we did not find why.

**Batches of 1,024 that no message ends.** The history took 19.3, 9.1 and 8.5 s on 4, 8 and 16 cores, which is a fifth less, and equal to stock's on eight.
But a cut may depend only on the tokens before it, so every later turn would evaluate up to 1,024 tokens again, and read most of the experts for that. Later turns are far more common than fresh histories.

## What stands in the way

Both gaps are the price of replies that depend on nothing but their conversation. The history's is small batches, which give each expert about 12 tokens at a time, and the reply's is the idle CPU.
Kernels whose last bits depend on neither the batch nor the threads would remove both, and ggml's are not such.
