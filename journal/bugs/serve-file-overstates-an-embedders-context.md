# `serve --file` said that an embedder reads 8,192 tokens, and cut texts at 512

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** With `--context 8192`, `/api/show` gave 8192 for all-MiniLM-L6-v2, and `/api/embed` then embedded the first 512 of 6,144 tokens.

**Cause.** `serve --file` reported the setting, where a swarm's node reported what the engine would plan.

**Fix.** Both call `volunteer.AsRunHere`.

**Cost.** None.

**Test.** `TestAnEmbedderIsListedWithTheContextThatItGets`.
