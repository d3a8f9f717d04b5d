# A donor deleted the copies of a stopped donor that shared its folder of slices from out of its sight

**Fixed.**

**Found by** a review of [the fix for two donors that take turns](stopped-donors-folder-is-emptied-by-another-donor.md).

**How it showed.** Two donors' `slices` led to one folder. The first was stopped, and its data folder was not where it had last run. `leave --force` in the second deleted all of its copies.

**Cause.** A donor was refused only if it could read the other's key at the path in the mark. It cannot if the other is in another container, on another machine or another user's, or has been moved.

**Fix.** A donor also leaves a claim, an empty file that is named for its key, and a donor whose claim is not there neither starts nor leaves. Its own folder has a file of the same name, so it keeps its slices if it is moved or loses its key.
An ordinary folder with the claim of another ordinary folder is a copy, and is accepted. Where an earlier version has left only a path, a link or a mount is refused unless that path has this donor.
The mark is no longer opened if it is a link or a named pipe, which hung the donor.

**Cost.** A donor whose slices are behind a link or a mount, and that has lost the rest of its folder, is refused until its owner deletes `.donated`, as the error says. So is one that is moved and upgraded at once, or that is given a copy of another's linked folder.
Nothing can protect a donor that has only run a version which left no path, or tell a clone of a donor's folder from that donor if the first is out of sight.

**Test.** `TestADonorSparesTheFolderOfAnotherThatItCannotSee`, `TestWhoMayUseAClaimedFolderOfSlices`, `TestADonorSparesAFolderThatIsMountedFromTheSameDisk` and `TestANamedPipeInPlaceOfTheMarkHangsNoDonor`.
