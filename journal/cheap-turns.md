# Cheap turns

**Decision.** Without SMT, a model computes on all CPUs but one. A finished reply is evaluated for the next turn while nobody waits. A chunk that a process has verified twice is checked again by a keyed digest.
A turn reads its share of files again while it computes. This stands. It leaves Kestrel slower than llama-server in RAM, mostly by the one CPU.

## What was measured

    go run ./lab/stock -programs 'bin/kestrel,bin/kestrel --threads 3' -stock llama-server -stock-threads 3 turns reply history

The model has eight layers of Qwen3-30B-A3B, with random weights. It ran on three cores without SMT, of a virtual machine whose host took up to a tenth of their time. **The same trial differed by a third between runs.**
We could not get the source of our own llama.cpp. So stock is conda-forge's llama-server, build 9222, on our own ggml libraries, which gives it the same kernels.

| | before: 1 thread | now: 2 | with `--threads 3` | stock: 3 |
|---|---|---|---|---|
| a reply in RAM, tokens/s | 16 | 28; 20 | 37; 29 | 31; 18 (15 to 40) |
| the next turn, 4 s after a reply of 256 | 4.1 s | 0.61; 0.77 | 0.60; 0.56 | 0.34; 0.38 |
| a short request | 1.07 s | 0.58; 0.77 | 0.57; 0.59 | 0.17; 0.54 (0.28 to 0.55) |
| CPU seconds after it | 1.4 | 1.1; 1.1 | 1.0; 1.3 | 0 |
| a history of 3,409 tokens at 2.3 times RAM | 33 s, on 2 threads | 37.5 | 26.8 | 19.4 |
| a reply there, tokens/s | 7.8; on 2 threads 8.6, 12.6, 13.0 | 8.8, 8.9, 9.4 | | 1.0 |

Pairs are the medians of three turns in two runs. In the first, the short request repeated a prompt, which stock reuses whole, and the files were read at the turn's end.
Stock's 1.0 is with the disk's read-ahead left as it was, so it is no fair ratio: [tuned](reading-ahead.md), stock had half of our speed.

## What each change gains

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
We expected the CPU after a turn to halve, and it fell by a fifth: the rest, we think, is copying from the page cache. Imported files were not measured.

**Beyond the RAM they gained nothing that we could see.** A reply there reads either 47 or 103 MB for each token, and that decides its speed. The old program showed both, and the new one only the larger, in three runs. We have not found the cause, and have not ruled out the new code.

**Reading during the turn.** The 128 MB that a turn verifies again took 0.11 to 0.15 s after its last token, of 0.5. The dense weights' part is now read meanwhile. The second run was too noisy to show the gain.

## What stands in the way

A short request evaluates all of its last batch again, 27 tokens in 0.29 s, where stock reuses any prefix. That is the price of replies that do not depend on earlier chats.
The history is slower than stock's even on three threads, and has not been profiled.
