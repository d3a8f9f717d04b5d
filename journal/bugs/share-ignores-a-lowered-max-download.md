# `share` went on reading a web model at the old speed after `max-download` was lowered

**Fixed.**

**Found by** an outside test of the fix of [share-reads-a-web-model-past-every-cap](share-reads-a-web-model-past-every-cap.md).

**How it showed.** `config max-download 100kB/s` succeeded, and the reading stayed at 2 MB/s.

**Cause.** That fix read the limits once, although a reading can take hours.

**Fix.** They are read again each second. A flag holds until the same setting is changed, as it does for a node.

**Cost.** None.

**Test.** `TestADownloadFollowsALoweredCap`.
