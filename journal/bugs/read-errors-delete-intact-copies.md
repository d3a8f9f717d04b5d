# Two seconds of read errors made a donor delete all its intact copies of a replaced version

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** Reads failed with `EIO` for two seconds, and no byte changed. The donor, which had plenty of room, deleted all 110 files.

**Cause.** One failed read puts a file in quarantine, and starts a check of all the others. A second later each was scrapped on the seed's proof. The store would have read them again within ten.

**Fix.** `retain` lets a file in quarantine go only if a reading, made after the anchor's proof, has given wrong bytes or too few, or if the donor is over its limits or leaving. A file that verifies in that reading counts again at once.

**Tried.** We thought of counting a full donor as one that needs the room. Most donors are full, so that would have kept the bug for them.

**Cost.** A damaged file is read twice more. A retired version's file that can never be read keeps its room until its week is over, or the owner needs the room.

**Test.** `TestAFileThatCannotBeReadStaysUntilItsRoomIsNeeded`, a new clause in `TestNoPermitBreaksAPromise`, and the script of this name.
