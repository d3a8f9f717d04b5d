# A volunteer's mirror that was busy, or sent wrong bytes, failed every chat

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The signed address, which worked, was never tried.

**Cause.** The new use of a mirror turned to that address only after a refusal or a silence.

**Fix.** It also does after a 429, a 503 or wrong bytes. A wait that the mirror asks for holds up only the mirror.

**Cost.** A mirror's `Retry-After` is not remembered from one command to the next.

**Test.** `TestABusyOrWrongMirrorGivesWayToTheHub`.
