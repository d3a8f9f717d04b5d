# A killed command could lose the catalogue at a fork

**Fixed.**

**Found by** an outside test that followed the guides.

**How it showed.** `trackers --add` was killed in a restored folder. `catch-up` then could not join the two sides, and asked for one.

**Cause.** The former catalogue went into the history only after the new one had replaced it.

**Fix.** It goes there first.

**Cost.** On a nearly full disk, a change needs room for one more catalogue.

**Test.** `TestACatalogueIsInTheHistoryBeforeItIsReplaced`.
