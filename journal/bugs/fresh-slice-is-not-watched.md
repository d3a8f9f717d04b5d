# A slice that was overwritten within 20 s of its arrival went on counting as a copy

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** 65 s after all three files of a slice had been overwritten, `status` still showed three copies.

**Cause.** The donor took on trust the time that a file had when it first looked at it.

**Fix.** The store notes a file's time when it has finished writing it, and the first look is compared with that. A file that it did not write, such as one from the owner's chats, is read once more.

**Test.** `TestAFileThatIsOverwrittenSoonAfterItArrivesIsNoticed`.
