# A moved server's seed served a revoked invite

**Fixed.**

**Found by** an outside test that followed the guides.

**How it showed.** An invite was revoked after the backup from which the server was moved. A donor reached the new tracker before the seed did. Nothing said `behind the swarm`, and a newcomer chatted with that invite.

**Cause.** A tracker sent its catalogue only to a peer with a lower version, and its rivals only to the seeds that it listed. So a seed whose own catalogue was the rival never got the swarm's.

**Fix.** While there is a rival, a tracker sends every side to each seed or command that any side in force lists.

**Cost.** Seeds get each catalogue once more while the swarm is split.

**Test.** `TestASeedWhoseOwnCatalogueIsTheRivalIsSentTheTrackers`.
