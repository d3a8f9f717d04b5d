# `pause` missed a `share` that was starting, and a download from its page

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** It reported success, and friends went on fetching.

**Cause.** The settings were read long before the nodes could be told of a change, and the page's connections were not the node's.

**Fix.** The limits are read again once the nodes are up. A page sends nothing while the tracker is paused. `max-upload` still does not slow the page's download.

**Test.** `TestAPauseWhileShareStartsHolds`, `TestADownloadStopsAtAPause`.
