# With the tracker frozen, `--force` deleted the current model's only donated copies, and kept spare withdrawn ones

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** A trusted donor deleted 91 of the current model's 101 slices on the seed's proofs, and kept a withdrawn model that two other donors had.

**Cause.** Only the search that makes way for orders asked donors to prove retired slices, and that needs a tracker.

**Fix.** The forced donor's own first pass asks the trusted donors whose inventories have a retired slice. With no tracker, those are the donors that it remembers.

**Tried.** Having that search fall back on remembered donors would have helped for only 15 s. After that no tracker corroborates the catalogue, and the search does not run.

**Cost.** None.

**Test.** `TestWithNoTrackerAForcedCapTakesSpareRetiredCopiesBeforeWhatOnlyTheSeedHas`.
