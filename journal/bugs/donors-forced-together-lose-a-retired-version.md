# Donors that are forced a second apart lose half of a retired version that would have fitted

**Fixed.**

**Found by** an outside test of donors that shrink together.

**How it showed.** With the seed dead, four trusted donors each had a listed and a withdrawn model, of 101 slices each. They were forced one second apart to keep 27%.
47 withdrawn slices ended on no disk, while 61 listed ones kept two copies. With both models listed, none was lost.
Forced at one moment, they lost 5 to 9 slices in five of nine runs.
With the seed up, and the withdrawn model's file deleted, four that were forced to 14% lost 45 to 73. 82c33128 loses slices in both cases.

**Cause.** There were three. A force with a live seed is over at once, so donors that start a second apart act in turn, and no settlement joins them.

1. `Donor.Force` began by deleting every retired slice that a trusted donor proved. That donor's own command had yet to begin, and it had no room for all of them.
2. The order of deletion did the same on donors' word: a retired slice with one other copy went before a listed one with three.
3. The tracker at once ordered the deleted listed slices back. Each fetch made way, and so deleted the retired slices that the donor had just chosen to keep.

**Fix.**

1. A forced donor seeks other donors' proofs of retired slices only where that saves the last donated copy of a listed slice, or a mirror that still fits. It also does so if nobody has answered about some unlisted version, as for orphans. Otherwise the settlement deals with them.
2. Among slices that rest on donors' word, those with more copies go first, up to three, whatever their version.
3. During a force, and for 30 s after it, retired slices neither make way for a fetch nor are offered as room. A lower cap or a discard ends those 30 s.

Each script held in all of its runs. So did both cases with the donors 0, 0.1 and 4 s apart, the first with them 20 s apart, and the second with eight donors (two runs each).

**Tried.** Commit bf67d215 only took the search out. A donor that was forced alone then gave up the only donated copy of 48 of the current model's 101 slices, and kept withdrawn ones that two trusted donors had.
Moving the search also took `force-waits-for-a-silent-swarm` from 19 s to over 20, since the search had been the one to find the tracker silent, after 2 s. The first survey now waits 2 s instead of 3.

**What remains.** No slice is moved, and a donor cannot know who will be forced after it. The last donor of a listed model gives up spare retired slices first, which is right if it is forced alone.
If their keeper is forced afterwards, that one can be left with more last copies than fit. With the listed model on three of the four donors, the second case lost 17 of 101 slices in that way. Repair can do the same between commands that are over 30 s apart.

**Cost.**

- A donor that is forced alone gives up listed slices that an origin and another donor have before retired ones that no origin has. Repair may then fetch them again, and has that room only after 30 s.
- Retired slices now mostly go on a donor's word, as listed ones do, so unnoticed rot in that donor's copy is not found first.
- A donor that needs the search waits for the second survey, which takes up to 20 s for each silent step.

**Test.** `TestDonorsThatAreForcedInTurnShareARetiredVersion`, `TestWhatAForcedDonorHasKeptMakesWayForAFetchOnlyAfterAWhile`, the script of this name and `repairs-make-forced-donors-lose-a-retired-version`.
The other side is guarded by `TestAForcedCapTakesSpareRetiredSlicesBeforeTheListedOnesThatMatter`, `TestAForcedCapTakesSpareOrphansBeforeLastOnes`, `TestWhatAForcedDonorHasKeptYieldsToALowerCapAtOnce` and `force-takes-current-copies-before-spare-retired-ones`.
