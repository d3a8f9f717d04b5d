# A donor whose disk took no writes fell silent at the next publish, and served nobody

**Fixed.**

**Found by** a review, and shown with a frozen file system under a real donor.

**How it showed.** Its slices could still be read. But 15 s after another model was published, the tracker no longer counted the donor. With the seed down, a chat then failed with `no reachable holder`.

**Cause.** The donor saved the new catalogue on the goroutine that reads its tracker's session. It heard no more answers, and so sent no more heartbeats.

**Fix.** A donor or a seed treats a disk that takes over 30 s for such a file as one that has failed, [as a tracker does](hung-disk-stops-the-tracker.md) after 5 s. It works from memory until the disk answers again.
A chatter still waits, since no chat can fetch anything without its disk.

**Cost.** The donor is uncounted for about 20 s, once. What it could not save is saved with the next catalogue or manifest, or fetched again after a restart.

**Test.** `TestADonorWhoseDiskHangsOverACatalogueGoesOnServing`.
