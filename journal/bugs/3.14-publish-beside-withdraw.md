# `publish` beside a `withdraw` listed a model without its chunks' hashes

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Both exited 0, and the seed served nothing.

**Cause.** One command wrote the records outside the lock, while the other deleted them under it.

**Fix.** The records are written under the lock. A seed also checks that the hashes are there, and says that the model must be published again if not.

**Test.** `TestPublishingBesideAWithdrawalKeepsTheRecords`.
