# A conversation on a replaced version failed on a link that needs over 15 s for a chunk

**Fixed.**

**Found by** an outside review of the network's fixes.

**How it showed.** From a donor with 100 kbit/s, the turn failed with `the operator has replaced or withdrawn its model` while its chunk was arriving.

**Cause.** A chat waits only a quarter of its patience for a replaced version, and only whole chunks counted.

**Fix.** Once a chunk has begun to arrive, the chat has its whole patience.

**Test.** `TestAReplacedVersionGetsTheWholePatienceOnceAChunkHasBegun`.
