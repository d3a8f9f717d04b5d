# Without a key, another user of the machine could evict the owner's weights by chatting with another model

**Fixed.**

**Found by** an outside test of the later fixes.

**How it showed.** Under a small `cache`, another account pulled and chatted with a second model, and the owner's offline chat then failed.

**Cause.** Every user of the machine may chat, and all chats shared one cache on equal terms.

**Fix.** Pulling and changing limits need the owner. A model is the owner's once the owner has chatted with it, pulled it or imported it, and another user's chat evicts nothing of the owner's other models. Chats stay open to every user, since a service or a chat program often runs as a user of its own. For the same reason, chats with one model share that model's part of the cache, whoever sends them: otherwise such a program could never use a model that is larger than the cache.

**Cost.** Another user's chat is refused if the owner's other models leave it no room, and the error says what to do. The folder `chatter/owned` is new, and the models that are on the disk in full at the upgrade count as the owner's.

**Test.** `TestAGuestsChatEvictsNothingOfTheOwners`, `TestSavingAGuestsTurnAgainEvictsNothingOfTheOwners`, `TestOnlyTheOwnerDeletesWeightsWithoutAKey`.
