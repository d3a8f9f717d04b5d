# Under a large `--context`, a long prompt aborted llama.cpp with StarCoder or GPT-2

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** With `--context 65536` and a model of 256 positions, a prompt of 300 tokens got 503, `llama.cpp stopped unexpectedly (signal: aborted)`. Other chats with the model ended too.

**Cause.** These models look each position up in a table, and llama.cpp asserts that the row exists. The plan took the setting as it was.

**Fix.** The plan limits the context to the rows of `position_embd.weight`, wherever the setting came from. The list of models has no tensors, so it goes by the two architectures that always have the table.

**Cost.** None.

**Test.** `TestAContextEndsWithTheTableOfPositions`.
