# A ban that a tracker refused was reported as sent

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A restored folder lacked one change, and signed a ban while the second tracker was frozen. That tracker refused the ban, and the command did not say so.

**Cause.** The command compared only the numbers of the two catalogues' versions, which were equal.

**Fix.** It also asks the tracker for its catalogue's digest.

**Cost.** One more short visit to each tracker for an urgent change.

**Test.** `TestACommandSaysThatATrackerKeepsARivalCatalogue`.
