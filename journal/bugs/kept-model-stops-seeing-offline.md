# After a replacement, pictures failed offline although the kept model and projector were complete

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** After one chat in words with the new version, a picture got 503 offline, `cannot get the projector`, while `list` called the old version and its projector kept.

**Cause.** The new version was chosen, since its dense weights were here. The lack of its projector's manifest did not count as a lack of weights, so no other version was tried.

**Fix.** It counts as one now. A new conversation then goes to another version, but only to one that has a projector, and an error suggests only a version whose projector is complete. See [a turn acquires its projector](../a-turn-and-its-projector.md).

**Cost.** None.

**Test.** `TestOfflineAPictureGoesToTheKeptVersionThatCanSeeIt`.
