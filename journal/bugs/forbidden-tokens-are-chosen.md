# Tokens that the model's file forbids were chosen

**Fixed.**

**Found by** an outside test of the engine.

**How it showed.** A token in `tokenizer.ggml.suppress_tokens` came in replies like any other.

**Cause.** llama.cpp's library only reads that list. The ban is applied by its `common` layer, which Kestrel does not use.

**Fix.** Each such token gets a bias of minus infinity, which no request's bias outweighs. If a grammar or the biases leave no token, llama.cpp's samplers still pick one, so a choice whose logit is not finite fails the reply.

**Cost.** None.

**Test.** `TestATokenThatTheFileForbidsIsNeverChosen`.
