# A three-minute outage of the tracker filled upgraded donors with needless copies, beside donors of protocol 14

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** Three of ten donors were not upgraded, and none died. The others went from 50% to about 70% full, and a second model then no longer fitted.

**Cause.** An older donor refuses a visit, so the roll call took it for dead.

**Fix.** A donor that answers the dial but not the visit is asked for its inventories, and proves samples of them.

**Tried.** Using only the first halves of the disks while such a donor is about was dropped on paper: any stranger could then hold up repairs by hanging up.

**Cost.** A connection for each model, so this is not done beyond 16. An older donor behind NAT still seems dead.

**Test.** `TestADonorThatKnowsNoRollCallIsAskedForItsInventory`, and the script of this name.
