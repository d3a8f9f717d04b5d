# A donor that woke from a pause went on deleting on old evidence

**Fixed.**

**Found by** an outside reading of the donor's code.

**How it showed.** It was reasoned. Shedding had no deadline, and an eviction's did not count a machine's sleep, or a wait for a hung disk.

**Cause.** The age of a proof was not checked at the deletion.

**Fix.** Each deletion checks, by both clocks and after any wait for the store, that its witnesses were asked under 30 s ago.

**Test.** `TestStaleTestimonyDeletesNothing`.
