# `catch-up --keep-release` succeeded, and took the release back

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** It did the opposite of its flag.

**Cause.** The flag was ignored for a cancelled version.

**Fix.** It signs nothing, and says how to publish the file again.

**Cost.** None.

**Test.** `TestAReleaseThatCannotBeKeptIsNotTakenBackAgainstTheFlag`, and the script `keep-release-takes-the-release-back`.
