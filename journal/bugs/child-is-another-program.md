# After the program's file was replaced or deleted, a running node could not start llama.cpp

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** A chat failed with `no such file or directory`, or with a child of another version that did not understand its parent.

**Cause.** The child was started from whatever file had the program's name.

**Fix.** On Linux it is started from the running program itself. Other systems have no name for that, so a node there must still be restarted after an upgrade.

**Test.** `TestAChildStartsAfterTheProgramsFileHasGone`.
