# With no tracker, `config disk --force` deleted last copies before slices that unenrolled donors had

**Fixed.**

**Found by** an outside test of the fixes to `--force`.

**How it showed.** With the seed and the tracker silent, an enrolled donor deleted 27 to 33 of its 110 last copies, with a warning, and kept slices that two unenrolled donors had.

**Cause.** An unenrolled donor gave no inventory, so only a tracker could speak for it, and only of listed models. Also, a donor heard of other holders mostly by fetching, so it did not know those that came later.

**Fix.** Every donor that is staying gives its inventory. An unenrolled one's word ranks below that of every holder that counts. A donor also looks up 32 of its slices every 15 minutes, and when the models change, which keeps later holders in its address book.

**Tried.** With the inventories alone the script still lost 26 slices, which is how we found the second cause.

**Cost.** Those lookups. With no tracker, a holder that came since the last one cannot be found. A stranger's word does not silence the warning of lost slices.

**Test.** `TestAForcedCapAsksUnenrolledDonorsThemselves`, `TestAStrangersWordComesAfterThatOfEveryHolderThatCounts`, and the script of this name.
