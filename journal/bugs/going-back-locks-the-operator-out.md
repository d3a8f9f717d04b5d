# The guide's step for going back failed with ed313c81

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Every change said "written by a newer kestrel".

**Cause.** That program's `host` takes the newer catalogue by itself, before [`catch-up --keep mine`](going-back-leaves-the-operator-unable-to-sign.md) can dismiss it.

**Fix.** The guide says to start `tracker` and `seed` instead.

**Cost.** One more step.

**Test.** The script `going-back-locks-the-operator-out`.
