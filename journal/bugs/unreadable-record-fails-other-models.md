# One unreadable file of fingerprints failed requests for every other model

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A conversation with a made-up example got a 503, although its model had only ever had one version.

**Cause.** The fix for [an unreadable file](unreadable-record-changes-version.md) took any error for a doubt.

**Fix.** A turn fails only if the file is that of another version of its own model.

**Test.** `TestAnUnreadableFileCastsDoubtOnlyOnItsOwnVersion`
