# `leave` deleted files that were not the donor's, or that it could not list or understand

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It deleted a photograph from a drive that was mounted as `donor/slices`, the folder of a newer Kestrel, and every last copy after one failed listing.

**Cause.** It removed the whole folder, and took a failed listing for an empty one.

**Fix.** It checks the folder's format first, and fails if it cannot list the slices. With or without `--force`, it deletes only the names that a donor makes.

**Test.** `TestAForcedLeaveDeletesOnlyTheDonorsOwnFiles` and `TestLeaveKeepsWhatItCannotReadAndWhatIsNotItsOwn`.
