# A frozen llama.cpp process outlived its killed parent

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** It was still there 30 s later, with all of its memory.

**Cause.** The child exited only by reading the end of its input, which needs it to run.

**Fix.** Linux now kills it when its parent's thread ends. On Windows it is in a job that ends with the parent, and on macOS in a process group that gets SIGHUP. Only Linux has been tested.

**Test.** `TestAFrozenChildDiesWithItsParent`.
