# A temperature of 1e-45 gave nonsense, with status 200

**Fixed.**

**Found by** an outside test that followed up users' reports of other programs.

**How it showed.** Users of go-openai send the smallest float32 for 0, because the library leaves a zero out. All three APIs repeated the vocabulary's last token. So did a `logit_bias` of 1e39.

**Cause.** llama.cpp divides the logits by the temperature in 32 bits. They overflowed, the probabilities became NaN, and its draw fell through to the last candidate.

**Fix.** A temperature below 1e-5 is 0. A temperature, penalty or positive bias beyond 1e15, a `repeat_penalty` below 1e-15, and NaN are refused. With all of them at their limits a logit is about 1e35, which fits.
Clamping was rejected, since two biases that both pass the limit would become equal. A bias may be as low as it likes, because minus infinity only forbids its token, and clients use that.

Reading the other samplers found one more: `typical_p` takes the logarithm of every probability, so one of 0, as a grammar or a ban makes, gave a NaN entropy and an arbitrary order. Tokens that are 1e30 times less likely than the best are now dropped before it.

**Cost.** A seeded reply with `typical_p` below 1 can differ from before, where that NaN arose.

**Test.** `TestExtremeSettingsGiveTheReplyThatTheyMean`, `TestSettingsThatWouldOverflowALogitAreRefused`, and the script `tiny-temperature-gives-nonsense`.
