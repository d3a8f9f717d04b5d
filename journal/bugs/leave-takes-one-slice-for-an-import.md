# `leave` took away an imported last copy because the seed proved another slice of that model

**Fixed.**

**Found by** a second outside test of the fixes to donors' deletions.

**How it showed.** With 4 kB of the seed's file overwritten, `leave` succeeded, and a pull then failed.

**Cause.** [The check](leave-trusts-a-dead-seed.md) let one proof stand for a version.

**Fix.** A seed must prove each slice that no other donor keeps.

**Cost.** The seed reads those slices. A web server still proves one for all, since the rest would mean downloading the model.

**Test.** `TestAnImportIsHandedOnOnlyToASourceThatAnswers`, and the script of this name.
