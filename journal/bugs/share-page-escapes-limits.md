# A download from a share's page went on through `pause`

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** All of 46 MB arrived during the pause.

**Cause.** The page's connections were not the node's.

**Fix.** A page sends nothing while the tracker is paused. `max-upload` still does not slow that download. See [the related bug](pause-misses-starting-share.md).

**Test.** `TestADownloadStopsAtAPause`.
