# Two polite leaves and one dead disk ended a withdrawn model, beside empty donors

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** The model's file was gone, and three trusted donors had it. Two left, and handed on none of it. The third's disk died, and all 101 slices were lost.

**Cause.** Placement orders copies only of listed models, while a leaver deletes on one anchor's proof.

**Fix.** [Trusted donors repair retired versions among themselves](../repairing-retired-versions.md), and a leaver hands them on first.

**Cost.** A new protocol between donors, and an inventory about every 10 s from each holder. Among strangers, or where every disk is over half full, a retired version still gets no new copies.

**Test.** `TestAWithdrawnModelIsRepairedAndHandedOn`, `TestSomeRetiredVersionsGetNoMoreCopies`.
