# `publish --staged` said that a model would not fit, counting the staged version that it replaced

**Fixed.**

**Found by** an outside test of the fixes to repair.

**How it showed.** It said that 631 kB was lacking, and the version then got its three copies.

**Cause.** [The fix that made `publish` count staged versions](status-misstates-the-lack.md) caused it. It did not tell a name's staged version from its released one.

**Fix.** `--staged` replaces the staged version in the estimate, and a plain `publish` the released one.

**Cost.** None.

**Test.** `TestAVersionThatIsStagedAgainGivesUpItsRoom`.
