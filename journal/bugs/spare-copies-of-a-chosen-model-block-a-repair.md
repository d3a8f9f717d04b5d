# A repair never came, because spare copies of a model that others had chosen would not make way

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** Four small trusted donors took anything, and three large ones only `a`. After a death, up to 61 slices of `b` stayed at two copies, while the small donors kept over 80 spare ones of `a`.

**Cause.** Placement gave `a` to the small donors as readily as to the large. A copy then goes only if three holders outrank its donor, or are pinned.

**Fix.** A donor that leaves models out calls its copies pinned, and the tracker expects that. It is also eight times as likely to be drawn for the models that it takes.

**Cost.** None.

**Test.** `TestSpareCopiesOfAChosenModelMakeWayForARepair`.
