# A chat with one model silently destroyed the only copy of another that the user had saved

**Fixed.**

**Found by** an outside test.

**How it showed.** With default settings, on a disk that could not hold two models, a volunteer saved one with `import --copy` or `pull --all`. The operator withdrew it, and the volunteer chatted with another.
That chat exited 0. The saved model fell from 100% to about 80%, and its chats failed with `no reachable holder`. No machine had the rest.

**Cause.** `Cache.evictable` went by last use alone, and the headroom evicts even with no `cache`.

**Fix.** [Such a version is kept until `rm`](../kept-models.md).

**Test.** `TestAChatEvictsNothingThatTheOwnerHasSaved` and the others in its file. The script of this name uses a disk that is really full.
