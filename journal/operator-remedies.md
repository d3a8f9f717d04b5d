# The operator's remedies: a root key, bans and invites

**Decision.** A root key can take a swarm back from someone who has stolen its signing key. Bans travel in the catalogue, and a named invite is a key that can be revoked. This stands.

**The problem.** An operator who saw abuse could do nothing about it. Worse, whoever read the server's disk once could sign an empty catalogue at the highest possible version, and no later one would ever be taken.
These choices were settled by argument; only the winners were built.

## Undoing a stolen key

| option | against it |
|---|---|
| The signing key hands over to its successor (before) | The thief can do the same, first. |
| Limit how far a version may jump | A node that slept cannot tell a jump from a long absence, and the thief can sign many steps. |
| Catalogues that expire, as in TUF | They need clocks, and an operator who never goes on holiday. |
| Order catalogues by a pair of epoch and version | Right, but every message and comparison that has a version would change. |
| **A root key's charter allows a range of versions** | Versions jump by a million. |

Our first sketch left the trackers in the catalogue. Then a thief names its own, every node leaves the operator's, and the remedy has no way to arrive. So the root key signs the trackers too, at the price
that adding one needs it. For the same reason a tracker takes a catalogue even from a peer that it denies: the thief may have banned the operator's seed.

`init` leaves the root key in the data folder, so that a first swarm needs no extra step, and says to move it. An operator who does not is as exposed as before.

## Bans

A ban is part of the catalogue, which already reaches every node at once and survives restarts. Every node enforces it, because a peer that only trackers refused could go on taking from the seed and from peers that it remembers.

    go test ./test -run '^$' -bench 'Ban$' -benchtime 10x

With 100 donors and a seed as separate processes on loopback, from the start of `kestrel ban` until the last of them had hung up took 0.05 s, in the slowest of ten bans. Real links add the round trips of two hops.

`kestrel peers` uses what the other end of each connection counted, since a taker would report nothing of itself. Volunteers could frame a network, so the seed's figures have their own column, and nothing is decided on any of them automatically.

## Invites

| option | against it |
|---|---|
| A password that is shown to trackers | Peers cannot check it; and if it is shown to peers, a hostile one collects everybody's. |
| Trackers exchange an invite for a membership, so that revoking stops only newcomers | An attacker takes a thousand memberships on the first day. |
| **The invite is a key that signs the node's id, in its TLS certificate** | Revoking shuts out all its users. It costs one more signature check in a handshake. |

The invite that `init` prints has no such key, so an open swarm pays nothing.

## The protocol's version

A name for each version in TLS's ALPN would make the handshake fail without saying which end is too old. So the version, and the oldest that a node accepts, are in the certificate too.
A program from before this change cannot be told anything: it rejects the new invites, and is hung up on.
