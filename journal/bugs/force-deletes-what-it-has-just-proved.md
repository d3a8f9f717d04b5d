# `config disk --force` deleted slices that it had just proved to a leaver

**Fixed.**

**Found by** an outside test of evictions and forced caps.

**How it showed.** With the seed dead, one owner forced a size that needed no last copy to go, and another ran `leave` four seconds later. Of 802 slices, 18 to 24 ended on no disk.

**Cause.** Each donor relied on the other. The forced one deleted on inventories that were 8 s old, and was the leaver's anchor meanwhile. The gap had always been there, but [our fix for imports](force-takes-an-import-for-a-safe-copy.md) lengthened it.

**Fix.** From before its first question until its last deletion, a forced donor's proofs say that it is no anchor, as an import's do.

**Rejected on paper.** Marking every slice as being deleted, as other deletions do. Marked slices are left out of inventories too, so donors that were forced together would each take all of their copies for last ones, and delete blindly.

**Cost.** Others' deletions wait for the command to end. Donors that are forced at one moment can still lose a few slices, since only rank keeps them apart.

**Test.** `TestADonorIsNoAnchorDuringAForcedDeletion`, and the script of this name.
