# `pause` reported success when it could not reach the running node

**Fixed.**

**Found by** an outside test of a volunteer's disk and limits.

**How it showed.** A suspended `serve` went on downloading once it was continued.

**Cause.** A process that did not answer was taken for none.

**Fix.** If the data folder is locked and nobody answers, the command says that the setting is saved but not applied, and fails.

**Test.** `TestPauseSaysThatItWasNotHeard`
