# A donor on a disk that reports no size deleted its copies

**Fixed.**

**Found by** a lead from a review, then shown on ramfs.

**How it showed.** The donor shed its copies, though the disk had room.

**Cause.** Such a disk reports no free blocks, so it looked short of its headroom. Only `donate` knew that a size of zero means unknown. Caches, exports and the doctor had the same fault.

**Fix.** `store.DiskBytes`, which they all use, gives such a disk more free space than any cap. A refused write still stops the store.

**Test.** `TestADiskThatReportsNoSizeIsNotFull`.
