# `/v1/completions` listed part of a character with another token's probability

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** For an emoji, `top_logprobs` had the key U+FFFD four times in one object. A parser keeps the last, so a token of 99% was listed with 0.04%.

**Cause.** A token's raw bytes were the key, and Go's encoder turns each invalid byte into U+FFFD.

**Fix.** Such a token is spelt `bytes:\xf0`, as OpenAI spells it, in `tokens` too. If two tokens have one text, the key stands for the chosen one, or else for the likelier.

**Cost.** None.

**Test.** `TestEachListedTokenHasItsOwnProbability`.
