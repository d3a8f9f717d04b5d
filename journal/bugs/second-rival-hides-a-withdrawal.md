# A restored server handed out a withdrawn model, because it remembered only one rival

**Fixed.**

**Found by** an outside test of forked catalogues.

**How it showed.** A move was made twice from a backup that lacked a withdrawal. One donor had the first move, and another the withdrawal. A newcomer got the withdrawn model.

**Cause.** A node kept only the rival with the highest version, and a move begins a new epoch.

**Fix.** A node keeps up to eight rivals of which none follows another, and heeds them all.

**Cost.** It saves and reports one at a time, so `catch-up` may have to be run again. After a restart it hears of the others from its peers.

**Test.** `TestATrackerWithNoOperatorsFolderHeedsEveryRival`, and the script `second-rival-hides-a-withdrawal`.
