# Donors that are forced a second apart lose half of a retired version that would have fitted

**Fixed.**

**Found by** an outside test of donors that shrink together.

**How it showed.** With the seed dead, four trusted donors each had a listed and a withdrawn model, of 101 slices each. They were forced one second apart to keep 27%.
47 withdrawn slices ended on no disk, while 61 listed ones kept two copies. With both models listed, none was lost.
Forced at one moment, they lost 5 to 9 slices in five of nine runs.

**Cause,** from reading. `Donor.Force` (internal/peer/donor/force.go) calls `makeWayBriefly` before the settlement. That deletes every retired slice at once, on the proof of a donor whose own command has yet to begin.
The last donor is left with the whole version, which does not fit, although all four are still settling who keeps the listed one.

**Fix.** `makeWayBriefly` is gone. A retired slice goes on an origin's proof or by the settlement, like any other.

**Cost.** With no origin in reach, retired slices go only after the survey.

**Test.** The script of this name.
