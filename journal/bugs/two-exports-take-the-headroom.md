# Two exports, or an export and a download, could take the headroom

**Fixed.**

**Found by** a review of the cache.

**How it showed.** In a test, two exports were let onto a disk that had room for one beside the headroom.

**Cause.** An export looked at the free space only when it began, and nothing else knew how much it had still to write.

**Fix.** An export to the cache's disk sets that much aside. Later exports and the cache count it as used. A donor in the same folder does not, and frees the headroom again as it does after any other program's writes.

**Test.** `TestAnExportKeepsItsRoomFromOtherExportsAndTheCache`, `TestRoomThatIsSetAsideIsNotFilled`.
