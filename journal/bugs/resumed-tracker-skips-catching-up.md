# After `resume`, a tracker took itself to be up to date

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** It reported no copies with `/healthz` green, and confirmed a catalogue that had been replaced meanwhile.

**Cause.** The new pause of a tracker stopped only its network.

**Fix.** A paused tracker is not ready, and catches up afterwards as it does after a start. It is told of each pause, since at first it missed one that began and ended between two of its ticks.

**Test.** `TestAHostObeysPause`, `TestEvenTheShortestPauseMakesATrackerCatchUp`.
