# Beside one very large enrolled donor, some spare copies never made way for a repair

**Fixed.**

**Found by** an outside test of the fixes to repair.

**How it showed.** Eight small donors and a large one were enrolled, and a small one died. After 60 s, 43 of 510 slices had two copies, beside 73 with four. `status` asked for more disk.

**Cause.** Of four holders only the lowest in rank may evict. Where that is the large donor, its room is of no use, since it has every needy slice already.

**Fix.** A donor with room for every listed model calls its copies pinned, so it is a witness whatever its rank. The tracker [already named it as one](roomy-mirror-still-pins-spare-copies.md).
On the real programs, such a repair took 4 and 9 s, where 5a54d35f left 6 of 510 slices short.

We had thought that the donor must then refuse every eviction, and cease to be pinned safely when a new model outgrows its disk. It need not, because the floor does not rest on ranks alone.
A donor marks a slice before it asks its witnesses, and is nobody's witness while the mark stands. Of all donors that evict a slice, the last to mark it has three witnesses that had not marked it, and so none of those evicts it.

**Cost.** If trackers order two such donors to evict one slice at the same moment, both may refuse. No repair depends on that, since both have room.

**Test.** `TestADonorWithRoomForEverythingIsAWitnessWhateverItsRank`, `TestDonorsWithRoomForEverythingThatAllEvictAtOnceKeepTheFloor` and `TestSpareCopiesMakeWayBesideADonorWithRoomForEverything`.
