# A spare that was set up in an outage confirmed catalogues for good

**Fixed.** No release had it.

**Found by** an outside test of [the fix for a server that moves to its second tracker](server-that-moves-to-its-second-tracker-confirms-nothing.md).

**How it showed.** In a later cut, the spare confirmed a replaced version.

**Cause.** It had listed itself first, since the server did not answer, and nothing undid that.

**Fix.** Its change leaves the server's folder behind, and `catch-up` beside the first tracker lists that machine's seed first again.

**Cost.** Until that command, both seeds count as the operator's.

**Test.** `TestAServerThatReturnsTakesTheFirstPlaceBack`, and the script of this name.
