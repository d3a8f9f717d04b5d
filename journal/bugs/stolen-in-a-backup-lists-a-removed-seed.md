# `rotate-key --stolen` in an old backup trusted a removed seed again

**Fixed.**

**Found by** a review of the rules for thefts.

**How it showed.** In a test on folders, the seed was listed again. Donors would delete copies on its proof, though its key may have been stolen. A dismissed publisher returned likewise.

**Cause.** Seeds are not in the charter, so the operator's removal cannot be told from a thief's, and the answer to a theft undid both.

**Fix.** In a folder that is known to be restored, the answer gives back no power that it is safe to be without: a seed that the swarm has removed stays removed and banned, and a publisher keeps only the names that the swarm has left her. The command names them. The seed whose key is on this machine stays, or takes the removed first one's place, unless the root key has moved the server. So no thief can leave the swarm without one.

The first fix spared every seed at the server's address. An outside test showed that a spare without `--advertise` has that address too, and so has a leaked key that the operator has replaced.

| also keeping the swarm's | why not |
|---|---|
| removals, in a folder that is current | They can only be the thief's. A snapshot looks just the same, so nothing helps there. |
| removal of this machine's seed | The invites would lose its address. If its key may be stolen, the command is `--stolen-folder`. |
| unenrolments | Neither way is safe: if the thief unenrols everybody, every stranger counts. The command says to check them. |

**Cost.** If the thief has removed a spare seed or a publisher, and the folder has been restored or copied since its last confirmed change, the operator must add them again.

**Test.** `TestTheAnswerToATheftInABackupGivesNoSeedOrPublisherAPowerBack`, `TestTheAnswerToATheftInABackupListsNoSeedThatAMoveHasLeftBehind`, `TestTheAnswerToATheftInABackupSparesOnlyTheSeedWhoseKeyIsHere`.
