# A prompt's batches, layer by layer

**Decision (stands).** On a CPU, a batch has up to 512 tokens, or a sixth of the prompt so far. The gate records the graphs of up to 16,384 tokens' batches, and computes them a layer at a time.

## The problem

Only whole batches can be reused, since the last bits of a logit depend on the cuts. Each batch reads nearly every expert. So [large batches](long-prompts.md) reused nothing when the end of a document changed, and a history
that is cut at its messages read a model that is larger than the RAM six times.

## Options

| option | |
|---|---|
| cut finely near the end of the prompt | A cut would depend on later tokens, so a resumed turn would differ from a fresh one. |
| make the kernels give the same bits for any batch | ggml takes another kernel for an expert that gets eight rows or more, and attention has its own. `run --file` would need the same changes, and so be no independent reference. |
| small batches, one after another | A read of the model for every 512 tokens. |
| **small batches, layer by layer** | The bits are those of small batches one after another, which is what `run --file` still does, with no hook. So it can be used or not, as memory allows. |

## How it is kept exact

llama.cpp is given each batch as usual, and believes that it was computed. The gate copies the graph and its inputs. With the last batch it runs all the copies up to the first multiplication by experts, loads all that they picked with one request,
runs each up to the next, and so on. Between two stages a batch keeps only its live activations and its mask, in at most a quarter of the experts' memory.

- **We had feared architectures whose layers share a cache.** The graphs themselves tell. If any tensor that outlives a graph is written, and is used in more than one stage, the model goes back to one batch after another.
- **ggml fuses a norm with the multiplication after it only if a table, keyed by the tensors' addresses, says that nothing else uses the norm.** Copies are not in that table, so each recording has ggml build a new one.
- **A hybrid's checkpoint after an early batch never exists all at once.** While batches wait, the context's buffers get methods of ours. What llama.cpp asks to copy into a checkpoint is noted, and copied when that batch has passed that layer. Any write is caught, and ends the attempt.
- **DeepSeek V4 must restore a checkpoint before each batch,** which is such a write. It keeps its large batches. So does a GPU, where a graph is split between backends.

`TestAFreshHistoryReadsEachExpertOnce` and `TestANewQuestionReusesMostOfItsDocument` compare every logit with the whole file's, on six architectures.

## What it gains and costs

One run each, through the API, with a random model of 3.2 GB, on two threads of a busy machine. llama-server is built from the same source, and has `--no-repack -np 1 -ub 4096 -b 4096`.

| | before | now | llama-server |
|---|---|---|---|
| 21 messages, 3,749 tokens, with 1.4 GB of RAM | 18.6 GB read, 61 s | **2.9 GB**, 42 s | 2.9 GB, 41 s |
| tokens reused for a new question on a document, of 3,026 | 0 | **2,560** | |
| for a changed end of a system prompt, of 7,038 | 4,096 | **6,368** | |
| one message of 2,000 tokens, all in RAM | 16.5 s | 17.7 s | 15.1 s |

Under 2,560 tokens, the last 512 can be more than a fifth of the prompt. Smaller batches would leave most experts too few rows for ggml's fast kernel.
