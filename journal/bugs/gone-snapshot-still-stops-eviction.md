# After a snapshot had gone, a cache still refused to evict

**Fixed.**

**Found by** an outside test of the latest fixes.

**How it showed.** One pull worked again, and the next failed for want of room.

**Cause.** The file that [carries the pause to the next process](each-command-deletes-more-under-a-hidden-snapshot.md) stayed for its hour, and was believed again once the disk had refilled.

**Fix.** A store deletes that file once the room has come. Deleting it at each start was tried first, and [lost the pause after a kill](kill-forgets-that-deleting-frees-nothing.md).

**Test.** `TestEvictionGoesOnOnceTheSnapshotHasGone`, and the script `gone-snapshot-still-stops-eviction`.
