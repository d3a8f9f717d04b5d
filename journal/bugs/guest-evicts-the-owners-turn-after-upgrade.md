# After an upgrade, another user's chat evicted what the owner's chats had fetched

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The owner had chatted with a model on 10a2536. After the upgrade, another user's first chat with a second model evicted its experts, and the owner's turn no longer worked offline.

**Cause.** That version did not record who had chatted. For [the sake of the packaged service](upgrade-ties-the-page-to-one-model.md), the upgrade took only whole models to be the owner's.

**Fix.** It takes every model that has weights here, unless the folder belongs to a user who exists only to run Kestrel.

**Cost.** What other users fetched before the upgrade is spared too, also under a service that runs as root. If that fills the cache, their chats with other models are refused until the owner runs `kestrel rm`, as the error says.

**Test.** `TestAnUpgradeKeepsAPersonsTurnFromGuests`. `TestAnUpgradeLeavesAPartlyCachedModelToGuests` guards the other side.
