# After a power cut, a donor whose owner had chosen to stay deleted all its copies

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** A `leave` had kept its copies, and the owner gave a size again. The power failed before ext4 next committed. The mark `leaving` was back, and the donor deleted all 101 slices.

**Cause.** `CancelLeaving` removed the mark, did not sync its folder, and hid a failure.

**Fix.** It syncs the folder, and its callers report a failure. `MarkLeaving` syncs too.

**Cost.** One sync.

**Test.** `TestAMarkOfLeavingThatStaysIsReported` covers the failure. The sync takes a real power cut, so only the script of this name shows it.
