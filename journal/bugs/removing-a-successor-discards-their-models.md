# Ending a takeover let donors delete the last copies of what the successor had published

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** 43 of a model's 130 slices were on no disk, with no `discard` since it was published.

**Cause.** The removal renewed an old discard, since its own parent lost no model. But it also replaces the successor's catalogue, from which it does not descend.

**Fix.** No discard is carried into a new era.

**Cost.** An operator who wants the room runs `discard` again.

**Test.** `TestEndingAnAppointmentEndsADiscard`, and the script `removing-a-successor-discards-their-models`.
