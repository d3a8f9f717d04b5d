# A killed export of a split model left parts of two versions that ran as one model

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** `run --file` on them gave a reply that neither version gives.

**Cause.** Each part was synced and renamed in turn, beginning with the first.

**Fix.** All the names are checked before the export begins, and all the parts are synced before any is renamed. The old first part is then removed, and the new one is named last.

**Test.** `TestAnInterruptedExportLeavesNoMixtureOfVersionsAndIsFinishedLater`, `TestAnExportThatFailsAtALaterPartKeepsTheFirst`.
