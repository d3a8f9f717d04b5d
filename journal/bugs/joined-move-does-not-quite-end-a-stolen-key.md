# After a move from before a theft, nothing said that the stolen key still worked on nodes of 82c33128

**Fixed.**

**Found by** a test that was written beside a related fix.

**How it showed.** A server was moved from a backup of before a theft, and caught up. The thief signed on top of the move. A donor of 82c33128 kept that catalogue, while `catch-up` succeeded and `/healthz` did not mention it.

**Cause.** This build overrules the thief by the key's name, and so took the thief's catalogue for a merely old one. Earlier builds go only by epochs.

**Fix.** Until the theft is declared again, `catch-up` names `rotate-key --stolen`, and fails if a node of an earlier build is online. A node that is offered such a catalogue keeps it as a rival which is not in force, so `/healthz` names that command too, and nothing is stopped.

`catch-up` does not declare the theft by itself. Earlier builds can overrule only whole epochs, so that would also [undo any change under the swarm's good key](../a-stolen-key-is-judged-by-name.md) that the join had not heard of. The operator must first wait for the volunteers.

**Cost.** Those nodes still need that one command. A thief can keep `/healthz` at 503 until it has been run.

**Test.** `TestAThiefWhomEarlierBuildsStillFollowAfterAJoinedMoveIsReported`, `TestAFolderKnowsOfARevivedKeyUntilTheTheftIsDeclaredAgain`, and the script of this name, which has a real donor of 82c33128.
