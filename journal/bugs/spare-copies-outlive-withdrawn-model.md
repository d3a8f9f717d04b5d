# Where donors were trusted, a new model deleted a withdrawn one while spare copies filled the disks

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** 29 of the withdrawn model's 32 slices lost every copy, while each slice of another model kept four or five.

**Cause.** [Free room went first](withdrawn-model-displaced-beside-free-room.md), but trusted donors fill that with spare copies, and those were evicted only after a retired model had been displaced.

**Fix.** A copy displaces a retired model only if no surplus copy can be evicted for it, and none is being evicted. A retired model's room also no longer counts as room for spare copies.

**Cost.** On full disks, publishing a new version now takes the other listed models down to three copies before it touches the old one, and they stay there for its week. Each such copy waits for an eviction.

**Test.** `TestSurplusCopiesMakeWayBeforeARetiredModel`.
