# One rotten byte in a saved catalogue made a thief's model answer to its bare name again

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `run m --offline` gave the thief's reply, and called the version withdrawn.

**Cause.** Only the current catalogue said what was disowned, and a damaged one counted as empty.

**Fix.** A node that has heard of a theft records the epoch in the name of an empty file. Without its catalogue it disowns every version of an earlier epoch, and accepts no catalogue of one.

**Test.** `TestATheftIsRememberedWithoutTheCatalogue`.
