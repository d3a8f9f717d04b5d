# `--force` deleted a last copy because the seed proved another slice of that version

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** One slice of a withdrawn model had rotted at the seed, and the tracker was down. That slice went, and 54 that the seed had stayed.

**Cause.** One proof made a whole version count as safe.

**Fix.** That only makes a source presumed. Each such slice is now put to the origin, for up to 23 s in all. One that it refuses counts as a last copy, and those that there was no time for go after all that are sure.

**Cost.** `--force` can take that much longer, and download from a web server meanwhile.

**Test.** `TestAForcedCapKeepsTheOneSliceThatHasRottedAtTheSeed`, and the script of this name.
