# Speed on a real GPU

**Decision (stands).** On a GPU, only single tokens guess that their experts are there, and a prompt always stops to look. A hybrid model guesses too: it saves its recurrent state on the GPU every 48 tokens, and repeats the tokens since if a guess fails.

The bar is 95% of stock llama.cpp once warm. **A model that is all on the disk meets it. With experts still absent, replies are at the bar, and prompts have not been measured warm.**

## What was run

`KESTREL_BENCH_LAYERS=24 go test -run '^$' -bench 'AgainstStock/./gpu' -benchtime 1x ./internal/engine/llama`, on an NVIDIA H200 through Vulkan. The models have random weights, and the shape of 24 layers of Qwen3-30B-A3B,
with attention throughout or as a hybrid. Each run takes the median of five turns of each engine, in alternation, and checks that their logits are equal. This GPU computes a token in 2 ms, so a fixed cost shows more than it would at home.

First we ran the engine of 1333c5d, once. All the tests for GPUs passed there, with the same logits as the whole file for 14 models in three placements. The figures are percent of stock's speed.

| where the experts are | reply | hybrid's reply | prompt of 2,000 tokens | hybrid's prompt |
|---|---|---|---|---|
| on the GPU, all of them | 99 | 98 | 99 | 102 |
| on the GPU, but only those that have been picked | **93** | **63** | **50**, not warm | 100, by then with all |
| half of the layers in RAM | 112 | 103 | 116 | 176 |
| all in RAM, with the dense weights on the GPU | 110 | 112 | 162 | 189 |

## The three misses

| the second row again, three runs each | reply | hybrid's reply | prompt, not warm |
|---|---|---|---|
| prompts never guess, and hybrids do (2146e43) | 94.3 to 94.9 | | 53 to 60 |
| and the log of picks leaves with the logits (9384c46) | **94.7 to 95.9** | **94.7 to 96.5** | 60 to 67 |

These replies had 192 tokens and were timed by the mean, where the first had 96 and were timed by the median. The run of the old engine on the new benchmark was cut off.

**A hybrid stopped at every incomplete layer,** at about 0.1 ms each. Replaying the benchmark on the CPU shows 16 such layers after the shorter reply, and only 6 after the longer. So the old engine would have
had about 83% in the second table, and not 63: the gain that we measured is some 12 points.

| option | |
|---|---|
| save the recurrent state for every token | On Vulkan that is a blocking copy for each of its tensors, which costs more than the stops. |
| llama.cpp's own snapshots for rolling back | They are experimental, cover only some architectures, and change the graph, so the logits could differ from stock's. |
| **save it every 48 tokens, and repeat the rest on a miss** | A miss repeats 24 tokens on average. So guessing begins only after 48 clean passes, and only if no experts are computed on the CPU. `TestAHybridOnAGPUUndoesAWrongGuess` fails without the repeats. |

**A plain model's reply** waited for the GPU twice, for the log and then for the logits. Waiting once gained about one point. We take the remaining 90 µs a token to be the 24 copies into the log, which is the guard against a wrong answer.

**The prompt's figure was the benchmark's fault.** We blamed wrong guesses, which repeat a whole batch, and not guessing gained little. But each timed prompt began with a new random number, and a replay on the CPU shows
that it then fetched 25 to 150 experts. The benchmark now repeats one prompt (3d1de9e). A stop also reads its picks from the log, in one round trip and not two (e688daf).
We had no more time on the GPU, so **those two commits have run only on the software device**, and what the second gains is not known.

## Not run

CUDA, Metal, a GPU of a desktop, and saved conversations on any GPU. `go test -run GPU ./internal/engine/llama` tries the last where there is one.
