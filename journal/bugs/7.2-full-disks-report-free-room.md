# Donors whose real disks were full reported their caps as free room

**Fixed.**

**Found by** an outside test of copies and repair, and another of a volunteer's disk.

**How it showed.** No surplus was evicted, so repair stuck for good. A donor downloaded and threw away 340 MB every 30 s, and so did a node on a read-only disk.

**Cause.** A donor reported its cap less what it held, and nothing remembered a failed write.

**Fix.** A donor reports what its disk has room for above the headroom. After a failed write a store has no room until a small write succeeds, and a donor's log and `/healthz` say so.

**Test.** `TestSpaceIsWhatTheDiskReallyHas`, `TestADiskThatRefusesWritesHasNoRoomUntilItTakesThemAgain` and `TestADonorWhoseDiskLacksItsHeadroomOffersNoRoomAndSheds`.
