# A paused donor kept a running one from serving the file that both had imported

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** With the seed away, a pull failed. [Our marks on files](seeds-own-file-counts-as-a-copy.md) had caused it.

**Cause.** A donor kept its mark while it could serve nobody. A reviewer had warned of that, and we had taken it for a harmless undercount.

**Fix.** A donor that is paused or shut out takes its marks away.

**Cost.** None. A paused seed, or a donor that is leaving or is not enrolled, still keeps its mark.

**Test.** `TestOneFileIsOneCopyWhoeverHasIt`, and the script of this name.
