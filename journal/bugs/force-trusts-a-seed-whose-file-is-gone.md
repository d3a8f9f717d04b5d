# `--force` took last copies for spare ones, although the seed's file had been deleted

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** About 40 of a listed model's 110 last copies went, while 65 slices of another, which the seed had, stayed.

**Cause.** A seed goes on uploading from a deleted file, so the tracker still names it.

**Fix.** A tracker's word counts only for a version of which an origin has just proved one of three slices.

**Cost.** One challenge for each version.

**Test.** `TestACapIsMetFromTheModelWhoseFileTheSeedStillHas`, and the script of this name.
