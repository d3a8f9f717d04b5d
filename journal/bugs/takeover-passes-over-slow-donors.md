# A takeover passed over the donors that had the newest catalogue if their links were slow

**Fixed.**

**Found by** an outside test of the limits.

**How it showed.** It signed a withdrawn model again, with no `--force`.

**Cause.** Only a donor with news has anything long to send, so the visit's limit favoured stale ones, and its failure was dropped.

**Fix.** A catalogue that was begun and did not arrive stops the takeover. The successor's donor gets it meanwhile in the usual way.

**Cost.** Any member can make a successor use `--force`.

**Test.** `TestAStandInWhoseCatalogueDoesNotArriveIsNotPassedOver`, and the script `takeover-passes-over-slow-donors`.
