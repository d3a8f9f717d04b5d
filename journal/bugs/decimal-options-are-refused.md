# Ollama's whole-number options were refused if they had a decimal point

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** `5.0` for `num_predict`, `seed`, `top_k` or `repeat_last_n` got a 400 that named a Go type.

**Cause.** They were read as integers. Only `num_ctx` had been fixed.

**Fix.** A point and zeros are dropped from every option's number before it is read.

**Test.** `TestOllamasWholeNumbersMayHaveADecimalPoint`
