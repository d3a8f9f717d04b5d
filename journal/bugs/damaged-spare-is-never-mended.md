# A donor never wrote a damaged spare file again, so two faults far apart lost a retired version

**Fixed.**

**Found by** an outside test of `leave`, after a long storm had failed.

**How it showed.** The spare rotted while the model was listed, and the manifest after its withdrawal. The donor was then no witness for its 42 sound slices, and another donor's `leave` kept its own.

**Cause.** A node only asked whether the spare file existed.

**Fix.** It verifies the file at its first save after each start, which a withdrawal brings about at the latest. A spare that rots after that [was a further bug](spare-that-rots-under-a-running-donor-is-not-mended.md).

**Cost.** Each spare file is read once after a start.

**Test.** `TestADamagedSpareFileIsWrittenAgain`.
