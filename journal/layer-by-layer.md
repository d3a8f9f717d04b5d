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
