# On a private machine, a conversation went on with new weights after a restart

**Fixed.**

**Found by** a review of the promises.

**How it showed.** The first turn came from the old version. After a replacement and a restart, the second came from the new one, with no error.

**Cause.** A private machine saves no fingerprints, since one could confirm a guess at a conversation. So after a restart every conversation counted as new.

**Fix.** A private machine saves one empty file for each version that has answered on it, which tells no more than that version's weights do. After a restart, a conversation that is not recognised is refused if another version than the current one has such a file. The error names the models that go on with either version. Anything that told two versions' conversations apart would also help to confirm a guess, so nothing more is saved.

**Cost.** Once a model has been replaced, a private machine refuses made-up examples and conversations from before its last restart, even those of the current version, unless they name their version. That lasts until its owner deletes the old version's file, which the error names. Replies that an earlier build gave have left no such file.

**Test.** `TestAPrivateChatterNeverChangesAConversationsVersionAfterARestart`
