# In a half-upgraded swarm with full disks, repair can wait until the rest of the donors are upgraded

**Gone,** since [such donors can no longer join](../dropping-old-protocols.md). It was a cost of [not deleting on an old donor's word](1.5-witness-with-rotten-files.md).

**Found by** an outside test of the operator's commands.

**How it showed.** Four of seven donors ran protocol 8, and two of those died. With 1% of the disks to spare, up to 11 of 132 slices stayed at two copies, for `no room`. With 7% to spare, none did.

**Cause.** Room is made by an eviction, which needs three witnesses. An upgraded donor takes no word from an old one, so few of its spare copies can go.

**Fix.** The tracker [no longer orders the hopeless evictions](old-witnesses-hold-up-new-model.md), but that was not enough. An old donor proves one kilobyte of a file that may have rotted or been deleted, so taking its word would bring back the loss of copies. Nor would it do to download and verify the whole slice, since an old donor also serves a deleted file that it still has open, and does not say that it is about to delete its own copy. A repair that waits loses nothing.

**Test.** `TestAProgramThatIsTooOldIsToldToUpgradeAndKeepsItsData`.
