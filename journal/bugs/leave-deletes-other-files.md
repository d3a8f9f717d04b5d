# `leave` deleted files that were not the donor's

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It deleted a photograph from a drive that was mounted as `donor/slices`.

**Cause.** It removed the whole folder.

**Fix.** With or without `--force`, it deletes only the names that a donor makes.

**Test.** `TestAForcedLeaveDeletesOnlyTheDonorsOwnFiles` and `TestLeaveKeepsWhatItCannotReadAndWhatIsNotItsOwn`.
