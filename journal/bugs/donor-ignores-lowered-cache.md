# Under `donate`, or with nothing running, a lowered `cache` deleted nothing

**Fixed.**

**Found by** an outside test of the commands and the chat programs.

**How it showed.** `config cache` said nothing, and the cache stayed over the cap.

**Cause.** Only a running chatter trimmed the cache, and a donor starts its chatter at the first chat.

**Fix.** A donor starts its chatter when the cache is over the cap. With nothing running, `config` trims the cache itself.

**Test.** `TestALoweredCacheIsTrimmedWithoutAChat`.
