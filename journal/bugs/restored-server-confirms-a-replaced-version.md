# A restored server confirmed its old catalogue before it had heard from the swarm

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The backup lacked the last `publish`. Until a donor had redialled, a volunteer who had missed that too got the replaced version as confirmed.

**Cause.** A tracker takes a seed's word that its catalogue is the newest, but this seed had been restored with it.

**Fix.** A tracker that starts beside an operator's folder which has been restored or copied takes no seed's word until it has caught up with the donors, or has waited the two minutes that it waits for them at most. If nobody who knows of the change comes in that time, nothing can tell the backup from a current copy. Nor can a snapshot of a whole disk be told from the disk.

**Cost.** In a folder that has been restored, moved or given another owner, and has made no change since with a tracker's word, replies are not confirmed for about 25 s after each start, or for two minutes if the swarm has no donor. One chat a minute waits 2 s meanwhile.

**Test.** `TestARestoredServerDoesNotConfirmItsOwnCatalogue`.
