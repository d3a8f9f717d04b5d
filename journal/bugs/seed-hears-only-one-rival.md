# The seed heard of only one rival

**Fixed.**

**Found by** an outside test of rivals, rotations and thefts.

**How it showed.** A restored server had two rivals. Its tracker refused an invite that the lower one had revoked, but its seed gave that invite a withdrawn model.

**Cause.** The tracker passed on only the highest rival.

**Fix.** It sends each rival once to the operator's seeds and commands, and the seed compares its folder with all of them.

**Cost.** Such a session may be sent eight rivals.

**Test.** `TestATrackerWithNoOperatorsFolderHeedsEveryRival`, and the script `seed-hears-only-one-rival`.
