# `leave` deleted its copies while a donor on a slow link was still fetching them

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** `leave` ended after 22 s, and four of five slices were left on two disks. None lost its last copy.

**Cause.** An order that is late does not count as a copy on its way, and a donor with an order for a slice was no heir for it either.

**Fix.** A leaver waits for such a donor as for one that is away, which is ten minutes at most. [A later fix](leave-forsakes-heir-that-fetches-elsewhere.md) covers an heir that fetches from the other holders.

**Cost.** A donor that takes orders and does nothing can make `leave` wait that long while chats use the leaver.

**Test.** `TestALeavingDonorWaitsForAnHeirThatIsLateWithItsOrder`.
