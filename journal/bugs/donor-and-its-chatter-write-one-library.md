# A donor and its chatter both wrote the chatter's library

**Fixed.**

**Found by** an outside test under load.

**How it showed.** After a donor's restart, saves of the catalogue and of manifests failed now and then on a sound disk, and a pull could fail with them.

**Cause.** The donor opened its stopped chatter's library to pass news on, and went on writing there after the chatter had started. Each deleted the other's temporary files.

**Fix.** The donor opens that library afresh for each new catalogue, and only while the chatter is stopped. A chatter that runs beside it hears through memory. The writes cannot simply go, because `leave` deletes the donor's own library, and with it the news of a move or a theft.

**Cost.** A chatter that starts in the very moment of such a write can still lose one save, which it repeats. To lock its folder instead would make that start fail.

**Test.** `TestADonorWritesItsChattersLibraryOnlyWhileThatIsStopped`.
