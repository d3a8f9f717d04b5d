# After nine publishes of one name with the seed down, `ban` announced a version that nobody could serve

**Fixed.**

**Found by** a last outside test of the fixes.

**How it showed.** Newcomers' chats failed until the seed was back.

**Cause.** The folder remembered only eight earlier versions of a name, so the swarm's looked like [one that had been dismissed](interim-keeps-dismissed-model.md).

**Fix.** It remembers 256, as many as a catalogue has ancestors. Beyond that, or without `names.json`, nothing is held back.

**Test.** `TestAModelIsHeldBackAfterManyPublishes`.
