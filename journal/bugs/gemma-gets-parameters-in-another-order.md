# Gemma 4 was shown a tool's parameters in another order than in Python

**Fixed.**

**Found by** an outside test of answers.

**How it showed.** `URL` came before `method`.

**Cause.** The Go library's `dictsort` minded case, and Jinja's does not.

**Fix.** [Our own interpreter](../own-jinja.md) sorts as Jinja does, in `sort`, `min`, `max` and `unique` too.

**Cost.** None.

**Test.** `TestGemmaIsShownParametersInAlphabeticalOrder`, and the script `gemma-gets-parameters-in-another-order`.
