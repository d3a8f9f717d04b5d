# `enrol --present` trusted a stranger unasked

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** Three real donors left on the stranger's proof, and kept nothing.

**Cause.** The bare command signed first, and listed the donors afterwards.

**Fix.** It shows them and asks. With no terminal it needs ids, networks or `--all`. Nothing in a donor's behaviour could have told the stranger apart.

**Cost.** Scripts must add `--all`.

**Test.** `TestVouchingForTheDonorsWhoAreThereMakesRoomForANewModel`, and the script `enrol-present-lets-a-stranger-delete-real-copies`.
