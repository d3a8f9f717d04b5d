# Publishing again a real model that 55b2be3 had published made a new version

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A chatter that had all of it had 81% of the new one.

**Cause.** Later versions cut headers and lookup tables into slices of their own.

**Fix.** If an entry that the name has or had fits the first layout, the file is also hashed in that way, and that manifest is kept if it is the same.

**Cost.** Replacing a model with another file of exactly the same shape may read the file twice.

**Test.** `TestAModelOfTheFirstReleasesIsPublishedAgainAsItWas`.
