# A model whose file was aligned to 8 bytes worked in a swarm, but crashed `run --file`

**Fixed.**

**Found by** an outside test of the engine.

**How it showed.** `run --file` ended with ggml's assertion "buffer pointer must be aligned", so the swarm's reply could not be checked.

**Cause.** llama.cpp maps a whole file, and computes on the weights where they lie. ggml demands multiples of 32.

**Fix.** If any tensor begins elsewhere, the file is read instead of mapped.

**Cost.** Such a file must fit in the RAM for `run --file`.

**Test.** `TestAFileWithASmallAlignmentLoadsWhole`, and the script `small-alignment-crashes-run-file`.
