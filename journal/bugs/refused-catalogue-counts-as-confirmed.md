# A chatter that had refused a tracker's catalogue still called its own confirmed

**Fixed.**

**Found by** a reading of the code, in an outside test of the operator's commands.

**How it showed.** Replies would have said `confirmed` although the tracker had another, higher version.

**Cause.** Any confirmed version that was not lower than the chatter's counted.

**Fix.** The tracker must have confirmed the very catalogue that the chatter has.

**Test.** `TestATrackerWhoseCatalogueWasRefusedConfirmsNothing`.
