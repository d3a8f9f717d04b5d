# How a server learns that its name has moved

**Decision.** An operator's tracker visits its own host name every 20 s. It stops answering, and pauses the seed beside it, once another machine answers there with a signed catalogue that retires this server's seed.
`trackers --add` with an unchanged name, in a folder that has been copied, signs that. This stands.

**Problem.** After [a move by name](bugs/move-by-name-leaves-volunteers-at-the-old-server.md), two servers have the same keys and the same listed addresses. Donors took one seed for the other, and a new model got no copies.
The options were weighed by reasoning. The last has a test for each way in which the others go wrong.

| option | why, or why not |
|---|---|
| stop when the name leads elsewhere | behind NAT it always does. And a mistake in DNS, or an attack on it, would end the swarm |
| stop on any catalogue that retires the seed | a thief of the signing key could then stop the tracker, which `rotate-key --stolen` needs. A restored server whose backup has an old seed key would stop before it could catch up |
| give the seed a new key at every start of a copied folder | it needs no command, but it signs before the server has heard from the swarm, so every restore from an old backup would fork |
| **a command retires the key, and the old server needs both signs** | the command is the one that a move to a new address already takes |

**Which machine answered.** Both trackers have one key, and volunteers soon carry the new catalogue to the old one, so neither the key nor the catalogue tells them apart.
The visitor uses an id that is made for the visit. If the tracker's own gate sees that id, the name leads here, and the visit ends before any catalogue is sent.
If the other machine refuses that visitor, the signing key visits. We first missed this: an operator who revoked the public invite just after the move left the old server running, and still admitting that invite.

**Retired is not the same as absent.** Before the name has moved, the new server visits the old one, whose catalogue lacks the new seed. So the catalogue must ban the seed, or descend from one that listed it.

**Without the command** the old server does not stop. It does take the newer catalogues that it finds at its name, so it confirms no replaced version for more than 20 s, and `/healthz` says that its folder is behind. The two seeds still share an id.

The stop is not saved. A server that is restarted looks again at once, and one whose name has been pointed back at it serves again.
