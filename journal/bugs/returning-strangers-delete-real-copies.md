# Where nobody was enrolled, a stranger who came back had real copies deleted, down to one

**Fixed.**

**Found by** an outside test of the second round of fixes to copies.

**How it showed.** Three names took a new model and left. When they returned, three real donors deleted half of their disks, though nothing needed the room.

**Cause.** [Seniority](restarts-fill-disks-for-good.md) outlasts any absence, and surplus was deleted whenever a disk was over half full.

**Fix.** A copy is undone only while a slice below the floor finds no room, and only if two other copies counted when it was made. Donors that are away while a slice's first two copies are made lose their seniority. [A third copy can still be lost](returning-stranger-undoes-a-third-copy.md) in that way.

**Cost.** Repairs that were made while two holders were away are never undone, and a repair may have to wait a few seconds for room.

**Test.** `TestStrangersWhoComeBackGetNoCopyEvicted`.
