# A message that waited for an earlier reply was never asked if the page was reloaded

**Fixed.**

**Found by** an outside test of [the fix that makes it wait](page-leaves-out-a-turn-under-way.md).

**How it showed.** The turn ended with an error that blamed a restart.

**Cause.** The reloaded page tried to resume a reply that had not been started.

**Fix.** The turn is saved as waiting, and a reloaded page goes on waiting and then asks. If its tab is closed instead, no reply has begun, and the next page offers Retry.

**Test.** `TestAMessageWaitsForTheReplyBeforeIt`
