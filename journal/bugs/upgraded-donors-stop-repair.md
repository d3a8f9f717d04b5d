# When donors upgraded before their tracker, repair stopped for good

**Fixed.** The fix [went with protocol 8](../dropping-old-protocols.md), since no donor can follow such a tracker now.

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** The old tracker filled the disks with surplus, and after two deaths ten slices stayed at two copies.

**Cause.** New donors refused every eviction until the operator had said whom to trust, which the old program cannot say.

**Fix.** Donors do not refuse under a catalogue that the old program has signed. [Under a later one they do](lying-tracker-evicts-last-copies.md).

**Cost.** Under such a catalogue, strangers can have copies evicted as before, unless donors are enrolled, but only while [a seed or a web server proves the slice too](../whom-to-trust.md#every-deletion-needs-an-anchor).

**Test.** None is left.
