# A moved server took a thief's model after it had heard of the theft

**Fixed.**

**Found by** an outside test of rivals, rotations and thefts.

**How it showed.** A server was moved from a backup of before `rotate-key --stolen`, and a donor told it of the theft. The thief then published on top of the move, and a newcomer got that model.

**Cause.** The move appointed the stolen key for a new epoch, so the catalogue with the theft was only a rival. `Offer` ignored the thefts of rivals.

**Fix.** A node [takes nothing under a key that a rival lists as stolen](../a-stolen-key-is-judged-by-name.md), and suspends the versions that the rival disowns. Writing the test showed a second way in, which is closed too: a thief with the charter of a higher move could claim the swarm's catalogue as an ancestor.

**Cost.** Until `catch-up`, the server also ignores what the operator signs with that key, and suspends a model that was published in the restored folder.

**Test.** `TestAMoveDoesNotReviveAStolenKeyOnANodeThatKnowsOfTheTheft`, and the script `server-that-knows-of-a-theft-takes-the-thiefs-model`.
