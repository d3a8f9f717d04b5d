# Donors that are forced a second apart lose half of a retired version that would have fitted

**Open.** A fix was built, and undone.

**Found by** an outside test of donors that shrink together.

**How it showed.** With the seed dead, four trusted donors each had a listed and a withdrawn model, of 101 slices each. They were forced one second apart to keep 27%.
47 withdrawn slices ended on no disk, while 61 listed ones kept two copies. With both models listed, none was lost.
Forced at one moment, they lost 5 to 9 slices in five of nine runs.

**Cause,** from reading. `Donor.Force` (internal/peer/donor/force.go) calls `makeWayBriefly` before the settlement. That deletes every retired slice at once, on the proof of a donor whose own command has yet to begin.
The last donor is left with the whole version, which does not fit, although all four are still settling who keeps the listed one.

**Tried.** Commit bf67d215 took `makeWayBriefly` out, and the script held. But a donor that was forced alone, with the seed up and the withdrawn model's file deleted, then gave up the only donated copy of 48 of the current model's 101 slices. It kept withdrawn ones that two trusted donors had, since `deleteSafely` first takes whatever an origin proves. So we put it back.

**With the seed up** and that file deleted, four donors lost 45 to 73 slices, with or without `makeWayBriefly`. The tracker orders the deleted listed slices back, and each fetch calls `makeWay`. 82c33128 loses slices in both cases.

**What to try.** Have the settlement deal with retired slices before `deleteSafely` takes listed ones, and take no order while a force lasts.

**Test.** The script of this name and `repairs-make-forced-donors-lose-a-retired-version`, which are expected to fail. `force-takes-current-copies-before-spare-retired-ones` guards the other side.
