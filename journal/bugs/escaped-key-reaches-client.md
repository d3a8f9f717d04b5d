# Kimi K3's parameter `R&D` reached the client as `R&amp;D`

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The call had an argument that the tool lacked, with status 200.

**Cause.** The family writes names with entities, and the parser took them as they were.

**Fix.** The parser undoes those entities, and a grammar writes them.

**Test.** `TestKimisEntitiesInAnArgumentsNameAreUndone`
