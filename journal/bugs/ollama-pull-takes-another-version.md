# Ollama's `pull` of `NAME@VERSION` fetched another version, and reported success

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The newest version was downloaded, and `/api/show` did not know the name at all.

**Cause.** The version was dropped from the name before the pull, and descriptions were looked up by bare names only.

**Fix.** The name is passed on as it was given, and a version can be described.

**Test.** `TestAVersionCanBeDescribedAndPulled`
