# `config disk --force` deleted slices that it had just proved to a leaver

**Fixed.**

**Found by** an outside test of evictions and forced caps.

**How it showed.** With the seed dead, one owner forced a size that needed no last copy to go, and another ran `leave` four seconds later. Of 802 slices, 18 to 24 ended on no disk.

**Cause.** Each donor relied on the other. The forced one deleted on inventories that were 8 s old, and was the leaver's anchor meanwhile. The gap had always been there, but [our fix for imports](force-takes-an-import-for-a-safe-copy.md) lengthened it.

**Fix.** A forced donor marks every slice as being deleted before its first question, and [vouches only for what fits](donors-forced-together-lose-slices.md).

**Tried.** At first its proofs called every copy imported, since marked slices were left out of inventories. That kept leavers safe, but not other forced donors.

**Cost.** Others' deletions wait for the command to end.

**Test.** `TestADonorIsNoAnchorDuringAForcedDeletion`, and the script of this name.
