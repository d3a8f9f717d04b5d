# After rot and one stopped reply, a loaded model stopped answering offline

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** A file of the dense weights rotted under a loaded model, and the user stopped a reply. The next chats failed with `no reachable holder`, although the engine had those bytes in memory. After `kill -9` the model was unusable offline.

**Cause.** Each turn reads some dense files while it computes, and a damaged one is deleted. Only a turn that succeeded wrote it back, and no turn begins without it. The reading between turns could be interrupted in the same state, and a failed turn did not start it again.

**Fix.** The keeper notes each dense file that it deletes, and writes it back from memory as soon as that reading ends, however it ends. A failed turn resumes the reading between turns.

**Considered and rejected.** Asking the engine's memory for any dense slice that a turn finds missing. That would also write back evicted ones, before the turn has said whose slices it must spare.

**Cost.** None.

**Test.** `TestAStoppedReplyWritesBackTheDenseWeightsThatItFindsRotten`.
