# Doing what `catch-up` asked released a version that was only staged

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It said "model m must be published again", and a plain `publish` of that file released it.

**Cause.** One message served for released and staged versions.

**Fix.** The message gives the version and the whole command, with `--staged` where that is needed. A plain `publish` of a staged file still releases it, since that is what the command is documented to do.

**Cost.** None.

**Test.** `TestTheAdviceToPublishAStagedVersionAgainKeepsItStaged`, and the script `catch-up-advice-releases-a-staged-version`.
