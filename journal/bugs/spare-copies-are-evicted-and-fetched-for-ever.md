# Full donors evicted and fetched the same spare copies for ever

**Fixed.**

**Found by** reading the planner, and shown in its test world.

**How it showed.** The orders never ended. That happened in all of ten swarms where a much used model shared its slices with an unused one, and in one of 1,500 where a large slice did not quite fit.

**Cause.** A shared slice was surplus by the unused model's measure, and wanted by the other's. In the second case, spare copies were evicted for the large slice until none was left, and then made again in the room that it could not use.

**Fix.** A shared slice is as needed as in the model that uses it most. While a promised copy finds no room although some donor's disk could hold it, no donor that has been told to evict is given a spare copy.

**Cost.** In that state, only donors that have never been full make spare copies. `status` asks for disk meanwhile.

**Test.** `TestASliceThatAHotAndAColdModelShareIsNotEvictedAndFetchedForEver` and `TestNoSpareCopyIsEvictedAndFetchedForEverForASliceThatWillNotFit`.
