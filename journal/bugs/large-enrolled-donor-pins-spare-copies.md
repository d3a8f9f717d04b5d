# Beside one very large enrolled donor, some spare copies never make way for a repair

**Open.** No copy is lost unless more donors die meanwhile.

**Found by** an outside test of the fixes to repair.

**How it showed.** Eight small donors and a large one were enrolled, and a small one died. After 60 s, 43 of 510 slices had two copies, beside 73 with four. `status` asked for more disk.

**Cause.** Of four holders only the lowest in rank may evict. Where that is the large donor, its room is of no use, since it has every needy slice already.

**Fix.** None has been built. The tracker [already names such a donor as a witness](roomy-mirror-still-pins-spare-copies.md), so it would be enough for a donor with room for every model to call its copies pinned.
But it must then also refuse every eviction, and cease to be pinned safely when a new model outgrows its disk. That changes who may delete, and needs a review of its own.

**Meanwhile.** Start the large donor with `--mirror`, or add disk.

**Test.** The second half of `TestSpareCopiesMakeWayBesideADonorWithRoomForEverything` is expected to fail.
