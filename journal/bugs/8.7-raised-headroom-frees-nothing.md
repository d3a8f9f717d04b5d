# Raising `headroom` on a running donor freed nothing

**Fixed.**

**Found by** an outside test of a volunteer's disk.

**How it showed.** 90 s later, 23 MB were free of the 45 MB that were asked for.

**Cause.** The headroom was looked at only when a slice was begun.

**Fix.** A donor whose disk is over 256 KiB short of its headroom sheds, as it does for a lowered cap, until it is not short. It skips files that its owner's chats share, since deleting those frees nothing.

**Test.** `TestADonorWhoseDiskLacksItsHeadroomOffersNoRoomAndSheds`.
