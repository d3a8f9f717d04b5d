# In a quantised model, an overflow gave a wrong reply with status 200

**Fixed.**

**Found by** the work on [logits that are not numbers](overflow-gives-nonsense-with-status-200.md), which left this case.

**How it showed.** A quantised model with NaN in the embedding of a prompt's second token answered as if all were well. So did one whose keys overflow the 16-bit cache, which is the fault that real models have. We had thought that only early tokens escaped, but the second model escapes at every token.

**Cause.** ggml quantises a vector before it multiplies that by a quantised matrix, and NaN becomes 0. A layer whose attention gives NaN then adds nothing, and the logits look ordinary.

**Fix.** A hook on the CPU's backend stops before each multiplication by a dense, quantised matrix, and fails the reply unless the vectors are finite. `run --file` has the same hook. Drafts and the trial at load are exempt, since they compute with blank experts.
Masks are never multiplied in this way, so their infinities raise no alarm. On a GPU, where a stop is expensive, only the last layer of a prompt's batches is looked at. The hidden state keeps a NaN until there.

**Not chosen.** To look only at the hidden state on the CPU too would need no further stops, but misses the keys. llama.cpp's own callback is called for every node, and divides graphs in a way that [layered prompts](../long-prompts.md) cannot follow.

**Cost.** No logit changes. With 12 layers of Qwen3-30B's shape on three cores of a busy machine, a token took 22.1, 19.1 and 24.7 ms, against 21.0, 22.8 and 20.1 ms in alternate runs without the hook. A prompt of 300 tokens took 1.45, 1.31 and 1.59 s, against 1.43, 1.44 and 1.49 s.
Two cases are not looked for: a NaN that arises and vanishes within one expert, and one that vanishes within a GPU's attention. On Vulkan's software device, the overflowing keys failed the reply at its second token.

**Test.** `TestANaNThatQuantisingWouldHideFailsTheReply` and `TestANaNEarlyInAPromptFailsTheReplyOnAGPU`.
