# A donor that had missed the undoing of a withdrawal deleted the listed model's last copies

**Fixed.**

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** The model was published again while the donor was paused. A lower `disk` then deleted 106 last copies.

**Cause.** The mark that a slice is obsolete outlived the evidence for it.

**Fix.** A donor deletes obsolete slices for its owner's limits only while a tracker that has caught up has the catalogue under which they were marked.

**Cost.** A donor that is out of touch stays over its cap.

**Test.** `TestADonorThatIsOutOfTouchDeletesNoRetiredModelForItsCap`.
