# A wrong clock could make a donor delete a withdrawn model at once

**Fixed.**

**Found by** an outside reading of the donor's code.

**How it showed.** It was reasoned: a donor that heard of a withdrawal while its clock was far behind would find the week over at its next start.

**Cause.** The week was measured by the wall clock, across restarts.

**Fix.** The donor measures it by the monotonic clock, and saves how far it has got in `ages.json`. Each time that it was stopped adds a day at most.

**Cost.** A donor that is seldom running, or has just been upgraded, keeps a retired model for longer. Its room still goes to any promised copy.

**Test.** The week [has since been removed](../age-deletes-nothing.md): `TestAgeDeletesNoRetiredVersion`, `TestASweepKeepsOrphans`.
