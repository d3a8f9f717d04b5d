# `catch-up` after a move under the same name lost the seed's address

**Fixed.**

**Found by** an outside test that followed the guides.

**How it showed.** The server was moved from a backup of before a theft, and ran `catch-up --keep swarm`. At the restart its seed signed itself in with no address. No later invite named a seed, so a newcomer could not start while the tracker was away.

**Cause.** The join takes the swarm's seeds, which lack the move's new key, and removes the old key, which the move has banned. That left no address to inherit.

**Fix.** A seed that is no longer listed returns at the last address that the folder's history has for its id.

**Cost.** None is known. A swarm that has lost the address already still needs one start with `--advertise`.

**Test.** `TestASeedThatCatchingUpHasUnlistedReturnsAtItsAddress`.
