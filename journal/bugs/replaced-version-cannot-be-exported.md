# `export` of a replaced version said `no reachable holder`, while donors had all of it

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** The export failed at once, and a chat with the same version then worked.

**Cause.** The exchange ended every fetch of an unlisted version except a chat's, without asking anybody.

**Fix.** Pulls, exports and moves go on with a replaced version as chats do. Downloads in the background and donors' copies still stop.

**Test.** `TestAReplacedVersionIsExportedFromItsDonors`, and the script `replaced-version-cannot-be-exported`.
