# Where nobody is enrolled, a stranger who comes back can have a third real copy deleted

**Open.**

**Found by** an outside test of the second round of fixes to copies. It is what [that bug's fix](returning-strangers-delete-real-copies.md) leaves.

**How it showed.** A stranger is counted beside two real donors, goes away until a third has replaced it, and comes back. When the disks are full and a promised copy needs room, slices go down to two real copies.

**Cause.** A repair is undone when the donor that it replaced comes back, and nothing tells a stranger from such a donor.

**Fix.** Undoing no repair was tried, and [let restarts fill the disks for good](restarts-fill-disks-for-good.md).

**Meanwhile.** Enrol your donors if the invite is public, and keep the model's own file.

**Test.** `TestStrangersWhoComeBackGetNoThirdCopyEvicted`, which is expected to fail.
