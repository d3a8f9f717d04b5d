# From the disk to the engine

**Decision (stands).** The parent tells llama.cpp's process where each slice lies. That process remembers the place, reads the slice straight into the arena, and verifies it there. When the arena is full, it evicts by a count of uses
that halves every 16 tokens, and gives the victim's pages to the newcomer.

## The problem

A model that is larger than the RAM reads most of a token's experts from the disk: some 8 GB for DeepSeek-V3. They reached the engine at about 1.1 to 1.5 GB/s even from the page cache, at about 3 core-seconds a gigabyte.
The parent read a whole slice, verified it, and wrote it to one of four pipes, and the child read it into fresh pages.

## The limit

Each step alone, in a small program on the same four cores, in core-seconds a gigabyte:

| reading 256 kB at a time | reading 20 MB at a time | BLAKE3 | clearing fresh pages |
|---|---|---|---|
| 0.08 | 0.19 | 0.17 | 0.11 |

Computing with the expert takes another 0.18. So reading, verifying and computing cannot pass about 9 GB/s there.

## What we tried

`go test -run '^$' -bench ShortOfMemory -benchtime 1x ./internal/engine/llama`, on three virtual machines with four cores of an AMD EPYC each, with the variants taking turns. Every expert is read anew for every token.
Rates are in GB/s over the tokens' whole time, computing included: the median, and then the worst and the best run. The bar was 3.

| each row adds to the one above | runs | experts of 3 MB | of 21 MB |
|---|---|---|---|
| whole slices through pipes, as it was (b4f7a77) | 11 | 1.1 (0.8 to 1.3) | 1.5 (1.2 to 1.9) |
| llama.cpp's threads sleep meanwhile (8befe04) | 5 | 1.4 (0.5 to 1.9) | 2.1 (1.9 to 2.6) |
| 256 kB at a time, through sockets (8e61e66) | 5 | 2.1 (1.7 to 2.2) | 3.3 (3.0 to 3.5) |
| the victim's pages are reused (e31e09c) | 5 | 2.0 (1.2 to 3.3) | 3.7 (3.6 to 4.0) |
| no sockets: the child reads the file (1333c5d) | 11 | 2.8 (0.5 to 3.9) | 5.7 (2.7 to 6.4) |
| one thread changes the mappings (a6f0b47) | 6 | 2.3 (0.8 to 4.1) | 6.8 (4.8 to 7.1) |
| **the child remembers where slices lie (bad6c5c)** | 17 | **4.1** (0.9 to 6.0) | **7.6** (3.4 to 9.3) |

| one thing changed | runs | experts of 3 MB | of 21 MB |
|---|---|---|---|
| 1333c5d, but the threads spin | 6 | 2.4 (2.0 to 2.9) | 4.0 (3.6 to 4.3) |
| 1333c5d, but into fresh pages | 5 | 2.5 (1.3 to 2.8) | 5.1 (4.2 to 5.1) |
| bad6c5c, computing on two threads, which is the default on four cores | 6 | 3.2 (2.6 to 5.3) | 6.3 (4.4 to 7.8) |

**Large experts meet the bar in every run. Small ones missed it in 5 of 17.** The machines shared their hosts with other work. A layer of small experts takes only 5 ms, in which four threads go to sleep, wake and wait for each other,
so one late core costs them far more. In the bad runs that we timed in parts, most of the loss was in llama.cpp's own computing.

- **We had blamed copying, but spinning cost as much.** After a graph, ggml's threads spin for milliseconds in wait for the next one, which is just when the cores are needed. The gate now pauses them before a fetch.
- **Reusing pages seemed useless at first**, because the sockets were the limit. It is one `mremap`, on Linux only.
- **Reading in the child is also less code.** The four lanes and their framing are gone, and the bytes are verified in the very memory that is computed with. A file that proves damaged is reported to the parent, which drops and fetches it.
  We had resisted this, since the store was to be the only reader of its files.
- **Mapping in parallel was slower than on one thread.** Four readers spent 13 to 130 ms between them on the mappings for a token's 32 small experts, queueing on the kernel's lock. One thread needs 3 to 7. With small experts the noise hides that gain.
- **Asking the parent took only 2 to 3 ms of a token's 30,** but not asking saved about 7: the computing that followed was quicker too. The child asks anyway if the disk cannot hold the whole model, since the disk must then hear of each use.
- **The hash function reads ahead** into a buffer's spare capacity. Beside an unreadable page, that crashed the child for some sizes of expert.
- **Two things gained nothing,** and each was a few lines that we did not commit: having the asking thread read as well, and `POSIX_FADV_WILLNEED` before each read. The second was tried with 2 GB of RAM for a model of 4.8 GB,
  where it gave a median of 8.9 tokens a second against 11.8, over nine cases each. A real disk may differ from that virtual one.

## What to evict

Every token visits the layers in order. So once the RAM holds less than one token's picks, the least recently used expert is always the next one needed. Hits in percent, replaying recorded routing after its first 60 tokens:

| room, as a share of the experts | 2.8% | 5% | 8% | 12.5% | 25% | 50% |
|---|---|---|---|---|---|---|
| Kimi-Linear (a token picks 3.1%): recency | 0 | 36 | 50 | 58 | 74 | 90 |
| counts that halve every 16 tokens | **29** | 39 | 48 | 58 | 75 | 90 |
| DeepSeek-V2-Lite (9.4%): recency | 0 | 0 | 0 | 29 | 47 | 72 |
| counts | **11** | **18** | **25** | 33 | 51 | 76 |
| OLMoE (12.5%): recency | 0 | 0 | 0 | 44 | 58 | 80 |
| counts | **12** | **22** | **31** | 40 | 59 | 82 |

Half-lives of 8 and 32 tokens are within 2 points of these. One of 2 loses up to 8, and one of 256 up to 6. Recency is better by up to 4 points in two cases, which did not seem worth a second rule.

**Counts alone still hit nothing for a long prompt.** Each of its batches picks nearly every expert, so all counts are equal, and evicting the earliest of those is recency again. The latest now goes first (e4bbc2d).
Hits of the later batches, replaying the same routing in batches of 60 tokens, for Kimi-Linear, DeepSeek-V2-Lite and OLMoE:

| room | a quarter | half | |
|---|---|---|---|
| the earliest goes | 4, 0, 0 | 67, 0, 0 | |
| **the latest goes** | 28, 24, 23 | 65, 48, 49 | Replies hit as before. |
| and a batch's picks are not counted | 34, 23, 23 | 71, 48, 49 | After a reply it gains up to 10 points more, but it is a second rule. |
| picks are counted only when their pass ends | 36, 24, 23 | 71, 51, 51 | Kimi-Linear's replies lose up to 3 points. |
