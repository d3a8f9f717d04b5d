# Running `withdraw` again silently cancelled the staged version

**Fixed.**

**Found by** a second outside test of the operator's commands.

**How it showed.** After a failed sync, the error said to run the command again. That succeeded, and nothing was left to release.

**Cause.** With no released version left, `withdraw` takes the staged one.

**Fix.** It does so only for a name that has had no released version. Otherwise it refuses, and names `--staged`.

**Cost.** A script that cancels such a version must give `--staged`.

**Test.** `TestARepeatedWithdrawalLeavesTheStagedVersion`, and the script `repeated-withdraw-cancels-the-staged-version`.
