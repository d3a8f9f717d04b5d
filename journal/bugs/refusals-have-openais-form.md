# Some refusals had OpenAI's form in Anthropic's and Ollama's APIs

**Fixed.**

**Found by** a reading of the code.

**How it showed.** They were those for a wrong key or origin, and the 404 of `count_tokens`. Ollama's clients expect the error to be a string.

**Cause.** The guard knew only one form, and OpenAI's API answered every unknown path under `/v1/`.

**Fix.** The guard chooses the form by the path, or by the header `Anthropic-Version`. Anthropic's API answers the unknown paths under `/v1/messages`.

**Test.** `TestARefusalHasItsAPIsOwnForm`, `TestAnUnknownPathUnderMessagesGetsAnthropicsError`
