# `import --copy` hung if the file's drive stopped answering as the copy ended

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** Every slice was here, but the command had no result after 90 s.

**Cause.** `readsAnyOf` looked at the user's files with no time limit, to find which imports the copy had made needless. `Imports.ReadFrom` used it too.

**Fix.** It looks under the drive's guard, and goes by the files' paths if the drive does not answer.

**Cost.** Such a copy still waits 15 s for each step that touches the drive.

**Test.** `TestTheEndOfACopyDoesNotWaitForItsDrive`
