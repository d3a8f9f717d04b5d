# While the seed hung, `ban` announced a waiting `publish`, and new chats failed

**Fixed.**

**Found by** a last outside test of the swarm's core.

**How it showed.** The seed was frozen. Three donors had the old version, but the tracker now listed one that nobody could serve.

**Cause.** An [interim catalogue](invite-announces-unserved-model.md) was made only if the seed's folder was not locked, and a frozen seed keeps its lock.

**Fix.** The seed counts as running only once its saved catalogue has the folder's models. [A paused seed](paused-seed-gets-unserved-model-announced.md) needed more.

**Cost.** While a frozen seed lacks a model, an urgent change waits 6 s.

**Test.** `TestABanDoesNotAnnounceAModelThatWaitsForAFrozenSeed`.
