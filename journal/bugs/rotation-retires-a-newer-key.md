# `rotate-key` on a moved server retired the swarm's newer key

**Fixed.**

**Found by** an outside test of rivals, rotations and thefts.

**How it showed.** After the backup came a theft, a revocation and a withdrawal. The server was moved from that backup, and its key was rotated while only stale donors were online. It then ignored the swarm's catalogue, and gave the withdrawn model to the revoked invite.

**Cause.** `Retires` compared only epochs, and the move and the rotation had passed the swarm's.

**Fix.** No epoch retires [a charter that declares a theft which ours lacks](../a-stolen-key-is-judged-by-name.md).

**Cost.** None is known. [The case with no theft](rotation-retires-a-newer-key-with-no-theft.md) needed another fix.

**Test.** `TestARotationDoesNotRetireACharterThatDeclaresAnUnknownTheft`, and the script `rotation-retires-a-newer-key`.
