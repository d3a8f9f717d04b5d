# An operator who went back to an older program by the guide could no longer sign

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** Every command said "written by a newer kestrel".

**Cause.** The swarm keeps the newer catalogue, and the older `catch-up` adopts it. That program cannot be changed.

**Fix.** The guide gives `catch-up --keep mine` as the first step. It must run beside `tracker` and `seed`, since the `host` of ed313c81 takes the newer catalogue by itself.

**Cost.** Changes since the backup must be made again.

**Test.** Only the outside script shows it: `going-back-leaves-the-operator-unable-to-sign`.
