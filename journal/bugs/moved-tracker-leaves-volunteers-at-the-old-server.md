# Volunteers stayed with the old server after its tracker had moved, and got replaced models as confirmed

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The operator restored a backup on a new machine, gave the tracker its new address, and left the old server up so that volunteers would hear of it. They heard, but stayed, and so missed every later model and ban.

**Cause.** A link to a tracker was kept by its id, and a change of address took effect only when the session broke.

**Fix.** A session remembers which addresses were dialled for it. If the catalogue no longer lists those, the session confirms nothing, and is replaced as soon as the tracker answers at a listed address. It is kept until then, so a mistyped address cuts nobody off.

**Cost.** Every peer reconnects once when a tracker's address changes. While no listed address answers, replies say that they are not confirmed. Peers that run an earlier version stay with the old server until it stops.

**Test.** `TestVolunteersFollowAServerThatMovesWhileTheOldOneRuns`.
