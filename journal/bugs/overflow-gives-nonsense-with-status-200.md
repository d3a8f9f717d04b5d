# When a model's logits were not numbers, one token was repeated as the answer

**Fixed.**

**Found by** an outside test of the engine.

**How it showed.** A model whose values overflow the 16-bit cache answered with status 200, and the vocabulary's first or last token up to the limit.

**Cause.** Nothing looked at the logits, and every comparison with NaN is false.

**Fix.** A logit that is NaN or plus infinity fails the reply, with advice on wider cache types. `publish` runs its sample chats through the same code, so it reports the error too.
That check alone misses a quantised model: ggml quantises the activations before it multiplies, NaN becomes 0, and every logit is exactly 0. So logits that are all equal fail the reply as well.
The chat's own context is then emptied, and it is not saved. Otherwise a sound chat with the same beginning fails next, because attention multiplies the stale cells by 0. Our first two tests did not show that; it depends on the sizes of the batches.

**Cost.** One more pass over the logits for each token. In a quantised model, a NaN in an earlier token of the prompt becomes keys and values of 0, and leaves no trace in the logits. [A second check](quantising-hides-an-overflow.md) catches that.

**Test.** `TestLogitsThatAreNotNumbersFailOnlyTheirOwnReply`, and the script `overflow-gives-nonsense-with-status-200`.
