# The calls in an answer of Ollama's API were not numbered

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Ollama's Go package read each call as number 0. A client that gathers calls by that number would merge them, though none was seen to.

**Cause.** `function.index` was left out.

**Fix.** The calls of a reply are numbered from 0, streamed or whole.

**Test.** `TestOllamasCallsAreNumbered`
