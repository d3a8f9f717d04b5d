# No `rm` deleted a kept version that the operator had staged again

**Fixed.**

**Found by** an outside test that followed the manual.

**How it showed.** After a rollback was staged and pulled, `rm` exited 0, freed nothing, and blamed another model.

**Cause.** The library then has that manifest twice, as retired and as staged. `otherModels` compared pointers, and so took the version for another that shares every slice.

**Fix.** It compares hashes. `NAME@staged` is looked up in the catalogue.

**Cost.** None.

**Test.** `TestAVersionThatIsStagedAgainCanBeRemoved`
