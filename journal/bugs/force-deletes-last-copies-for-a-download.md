# `--force` deleted last copies to keep room for a download

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** Six of 65 last copies went, and the unfinished file stayed.

**Cause.** The excess counted a slice that was being fetched, but only finished ones could be chosen.

**Fix.** `--force` counts only finished files. A donor that is over its cap also gives up its orders within 2 s.

**Cost.** The folder may be over the cap by its downloads for that long.

**Test.** `TestAForcedCapDeletesNoCopyForADownload`, and the script of this name.
