# A conversation of words could never see once its model was replaced

**Fixed.**

**Found by** an outside test of every promise, with a record of clients' requests.

**How it showed.** The operator replaced a model and its projector. The conversation's words still got the old version, but its first picture got 404, although a donor had all of the old projector.

**Cause.** The projector's manifest was looked for only at the first picture, and trackers give a manifest only while it is listed.

**Fix.** Any turn fetches the projector's manifest beside its own work, and never waits for it unless it has a picture. See [a turn acquires its projector](../a-turn-and-its-projector.md).

**Cost.** One small download for each version that sees.

**Test.** `TestAVersionThatHasOnlyHadWordsCanStillSeeOnceItIsReplaced`.
