# After an upgrade from 56a64e4b, a chat can fail beside a model that nobody asked to keep

**Open.**

**Found by** an outside test of upgrades.

**How it showed.** Under 56a64e4b, chats took turns with two small models in a cache that held one. After the upgrade, the other model fails until the owner runs `rm` or raises `cache`, as the error says.

**Cause.** That build did not record whether a model was complete because of `pull --all` or because of chats, so [the migration](../kept-models.md#the-migration) keeps every complete one.

**What was tried.** Nothing was built. The proposal was to let such a version make way while the catalogue lists it. But a pull and such chats leave the same files, so that would also evict a model that its owner did save, and a withdrawal can follow the eviction. That is [the loss](another-chat-evicts-the-only-copy-of-a-saved-model.md) that keeping exists to prevent. One of the two must give way, and an error that names its remedy is the lesser harm.

**Test.** The script of this name.
