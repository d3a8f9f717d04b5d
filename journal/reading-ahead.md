# Reading from the disk while computing

**Decision (stands).** When the experts are larger than the RAM, four readers fetch and verify them in parts of 1 MB, past the page cache, into buffers of their own. Meanwhile the layer is computed with the experts that are in memory.
The readers then go on to what the next layer's router picks from this layer's input, if guesses of that rank have lately been right two times in three. Between prompts the arena takes all the memory that is free.

## The problem

With 1.4 GB of RAM for a random model of 3.2 GB, a token took 41 to 51 ms to read and verify, and then 15 to 29 to compute: 11 tokens a second, where the disk allowed 46.

## What we tried

All of this ran on four cores of a virtual machine whose host was overloaded, and whose disk gave 0.4 to 1.7 GB/s to one reader. Runs of one build differed threefold, so only the bytes are exact.

| | MB from the disk for a token |
|---|---|
| before: 0.5 GB of arena, and the page cache behind it | 60 to 68 |
| past the page cache | 95 to 98 |
| and the arena takes the free memory | 40 to 42 |
| and five of the eight guesses are read | 52 to 54 |
| and all eight | 64 to 68 |

In the calmest minutes, the last row gave 19.5 and 20.0 tokens a second on two threads, and the first 10.2 and 4.8.
To compare the parts in spite of the noise, one process changed between them at every token, on two cores with one thread, for about 55 tokens each:

| | median ms for a token |
|---|---|
| read when picked, and then compute | 101 |
| read in parts, in the background | 87 |
| **and compute the experts that are there meanwhile** | **76** |
| in parts, and every guess is read | 92 |
| both | 91 |

Guessing was the plan, and it lost: on this model only 42 to 55% of the guesses of absent experts are right. So guesses must now earn their place, and here next to none are read. On a trained model they pay.
We meant to delete them, and first ran Granite in 750 MB on a busy host, changing between the two every four tokens. Of 168 absent experts in a token, it guessed 140, and the median token took 283 ms against 317 (88 tokens each).

| on those two cores, in turns | tokens a second | MB for a token |
|---|---|---|
| before (eight replies, one thread) | 4.7 to 6.5 | 61 to 64 |
| **now** (four replies, one thread) | **12.8 to 15.4** | 42 to 44 |
| now, on two threads (two replies) | 12.3 | 42 to 45 |
| llama-server from the same source, `--no-repack -np 1 -ub 4096 -b 4096 -t 2` (two replies) | 0.7 to 0.8 | 1,330 to 1,400 |

This disk reads 8 MB ahead at each page fault, which is probably what ruins llama-server here. On four cores of another machine it reached 11, so its row is no fair measure.

- **Reading past the page cache first made things worse.** The plan kept a context and a batch's memory from the arena, and the page cache had been using that. A context now takes memory only as it fills, so the arena borrows the rest, and makes room before a batch or a copy of the context needs it.
  For that it had to understand version 1 of Linux's control groups too.
- **Pausing ggml's threads,** which [gained when they had every core](disk-to-engine.md), seemed to lose with two threads on four cores: a mean of 134 ms for a token against 108, in heavy noise. They now pause only if they have every core.
- **The guesses are right less often than others report** (60 to 90%). On our trained model of four layers they found 292 of 540 picks, or 54%. On the random one they found 56 to 65% of the misses.
  So a guess has buffers of its own, evicts nothing, and is dropped between two parts when the real picks are known. The guess copies the router's own nodes, so it has any bias and groups, but it keeps this layer's norm.
- **Drafts were not tried here.** They recall 95%, but cost a whole pass, which is as long as the wait that they would save.
- **Computing a layer in two goes is exact,** because ggml computes each pick of one token by itself, and gives zeros for a pick of -1. The gate checks that every node between a layer's first and last multiplication keeps the picks apart.
- **A file that was just written is read through the page cache,** or the read would wait for the disk to take it first.

## Beside stock, and the roofline

**A reply is 1.9 times as fast as stock's best, which just misses the bar of twice.** The median of six replies at 7387e2b8 is 31 tokens a second. llama-server's fastest was 16.6, and 9144a3cb's median is 10.9.
These ran in turns on eight cores of an otherwise idle virtual machine with an AMD EPYC, whose disk gave four readers 5.6 to 6.1 GB/s. Each of Kestrel's runs ended with a reply that matched the whole file's.

    go run ./lab/stock -stock llama-server -stock-threads 4,8 -read-ahead-kb 128,512,2048 -seed 161 reply

| tokens a second | seed 161 | 162 | 163 | MB for a token |
|---|--:|--:|--:|--:|
| 9144a3cb | 10.9 | 13.4 | 10.6 | 64 to 68 |
| **7387e2b8**, twice | 26.8, 31.2 | 30.7, 19.7 | 31.8, 35.8 | 45 to 49 |
| llama-server on 8 threads, with a read-ahead of 32 kB | | | 15.2 | 56 |
| **64 kB** | | 14.9 | 16.6 | 63 to 67 |
| 128 kB | 13.3 | 14.0 | 15.0 | 71 to 78 |
| 256 kB | | 11.6 | | 97 |
| 512 kB; 2,048 kB | 9.5; 3.5 | | | 155; 389 |
| on 4 threads, with 128; 512; 2,048 kB | 10.6; 9.6; 4.2 | | | 82; 144; 465 |

Each pass tried stock around its best setting so far. Against the median of the three passes' bests the ratio would be 2.1, but the first pass had not found 64 kB. The machine's host was busy during the reply at 19.7.

In one run, a fresh history of 4,105 tokens read the model 0.79 times, against stock's 1.00, but **took longer: 16.0 s against 12.0.** Five short requests beside a long reply took 0.39 to 0.49 s, and stock's 0.04 to 0.09.

An earlier comparison ran on a shared machine, whose ten cores had a load of 45 to 100.

| three passes, in turns, with two processors | tokens a second | MB for a token |
|---|---|---|
| Kestrel, which then computes on one thread | 17.1, 21.3, 15.1 | 41 to 44 |
| llama-server, on two | 0.9, 1.2, 0.7 | 1,420 to 1,470 |

Three other replies of Kestrel's, under more load, gave 10.6 to 14.0. llama-server reads nearly half of the model for each token, so its row still shows this disk's read-ahead of 8 MB, and not its best.
Linux's default is 128 kB. `-read-ahead-kb` tries others, but the setting holds for the whole machine, so we left it alone.

- **The disk allows about 120 tokens a second.** It gives random megabytes at 5.0 to 5.4 GB/s to four readers, 3.5 to 4.0 to one, and no more to sixteen.
- **Here the processor is the limit.** In a profile of a reply, ggml's kernels have about 33% of the time, BLAKE3 has 26%, and copying from the readers' buffers has 3.5%. We had suspected the copy.
- **Four changes could not be judged:** eight readers (11.9), those with parts of 512 kB (7.7), copying each part as soon as it is verified (10.6), and trusting guesses that are right 45% of the time (6.6). The unchanged build gave 12.7 in that pass.
  Each ran once, and the load moved one build's speed twofold, so none was kept. They should be tried again with cores to spare.
