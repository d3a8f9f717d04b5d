# Gemma 3n answered pictures from its files, but never from a swarm

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** A picture got 503, `cannot tell which rows of a lookup table to fetch`.

**Cause.** For a picture's tiles, llama.cpp reads one row of the lookup table through a view, and the gate knew only lists of rows.

**Fix.** The gate fetches the rows that a view covers, and points the view at their copy for that pass. A view of over 1,024 rows is still refused.

**Considered and rejected.** Keeping the table among the dense weights. That changes manifests, and makes every chat fetch a table of which it reads a few rows.

**Cost.** None.

**Test.** `TestGemma3nSeesAsItsWholeFileDoes`.
