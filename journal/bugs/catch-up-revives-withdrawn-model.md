# After a restore, `catch-up` listed again a model that had been withdrawn while another's `publish` was waiting for the seed

**Fixed.**

**Found by** a last outside test of the fixes.

**How it showed.** The backup had both models. After `catch-up`, the swarm listed the withdrawn one again.

**Cause.** The first fix for [the waiting publish](restore-drops-waiting-publish.md) left some ancestors out of the interim catalogue, so all their changes looked like the restored folder's own.

**Fix.** The interim catalogue names all its ancestors, and lists the versions that it holds back in a field of its own.

**Cost.** An interim catalogue has the field `held_back`, which other nodes ignore.

**Test.** `TestAWithdrawalBesideAWaitingPublishOutlivesARestore`.
