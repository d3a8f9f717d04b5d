# A pulled model's name stood for a withdrawn version that had been removed

**Fixed.**

**Found by** an outside test of [the fix for a withdrawal after a replacement](withdrawal-revives-replaced-version.md).

**How it showed.** The APIs listed the name, and every chat with it failed, although the older version was whole and the owner had removed the newer.

**Cause.** That fix counted any newer version whose manifest was here.

**Fix.** A newer version counts only if its dense weights are here, so that a chat with it can start.

**Test.** `TestAWithdrawnVersionThatCannotStartDoesNotHoldTheName`
