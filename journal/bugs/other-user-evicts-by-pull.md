# Without a key, another user of the machine can evict the owner's weights by chatting with another model

**Open.**

**Found by** an outside test of the later fixes.

**How it showed.** Under a small `cache`, another account pulled and chatted with a second model, and the owner's offline chat then failed.

**Cause.** Every user of the machine may chat, and all chats share one cache.

**Fix.** Pulling and changing limits now need the owner. Chats stay open to every user, since a service or a chat program often runs as a user of its own. A fix would have such chats evict nothing, which has not been tried.

**Meanwhile.** On a machine that others use, start Kestrel with `--api-key`.

**Test.** `TestOnlyTheOwnerDeletesWeightsWithoutAKey`, and the script of this name in `test/outside`, which is expected to fail.
