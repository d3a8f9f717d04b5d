# A donor can delete the copies of a stopped donor that shares its folder of slices from out of its sight

**Open.**

**Found by** a review of [the fix for two donors that take turns](stopped-donors-folder-is-emptied-by-another-donor.md).

**How it showed.** Two donors' `slices` led to one folder. The first was stopped, and its data folder was not where it had last run. `leave --force` in the second deleted all of its copies.

**Cause.** A donor is refused only if it can read the other's key at the path in the mark. It cannot if the other is in another container, on another machine or another user's, or has not run since it was moved or upgraded.

**What was tried.** That fix covers donors that can see each other. A mark with the donor's id would cover more, but was not used, since it would shut a donor that has lost its key or its data folder out of its own slices.

**Meanwhile,** give each donor a folder of slices of its own.

**Test.** `TestADonorSparesTheFolderOfAnotherThatItCannotSee` shows it.
