# After a killed export, a drive that did not answer hung every later command

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** An export to a network drive was killed, and the drive stopped answering. An offline chat with a model on the local disk printed nothing for 100 s. The hung export itself had outlasted Ctrl-C.

**Cause.** Each start cleared up after killed exports, with no time limit. An export's own calls on its drive could not be cancelled.

**Fix.** A start waits 2 s for that work, and then leaves it to the background, where it reserves the names so that no new export meets it. If the process ends first, the record stays. A cancelled export or move gets 5 s to end, and is then left behind as if it had been killed.

**Cost.** Each start takes 2 s longer while that drive is away. An export that nobody cancels still waits for its drive, since no limit tells a dead drive from the sync of a large file.

**Test.** `TestAStartDoesNotWaitForTheDriveOfAKilledExport`, `TestAnExportToADriveThatDoesNotAnswerCanBeCancelled`
