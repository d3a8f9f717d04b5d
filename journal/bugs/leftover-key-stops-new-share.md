# A key that a failed `--stolen-folder` had left stopped `share` from making a new swarm

**Fixed.**

**Found by** a review of the operator's commands.

**How it showed.** With `operator/` moved away, `share FILE` failed with "no swarm has been set up".

**Cause.** It first asked the missing catalogue whether it listed `identity.next`.

**Fix.** With no swarm, there is no replacement to finish.

**Test.** `TestAFailedRemedyForAStolenFolderDoesNotStopANewShare`.
