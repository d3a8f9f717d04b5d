# `catch-up` dropped a withdrawal and a ban that were signed in a very old snapshot, if that was then copied

**Fixed.**

**Found by** an outside test of the limits.

**How it showed.** The snapshot was 270 changes old. The withdrawn model was listed again.

**Cause.** The swarm's ancestors did not reach back so far, so the copied catalogue was taken for the one at which the two sides parted.

**Fix.** All that is known is that they parted between the last version that a tracker had agreed to, and the copy. `catch-up` joins from both ends. If the results are the same, as for nearly every backup, it goes on. Otherwise it lists the changes in doubt and asks: `--keep all` makes them again. `--keep both` keeps only what was signed since the copy, and names the rest.

| option | why not |
|---|---|
| Always join from the agreed version. | Agreement is noted at the next change, so every backup's last change would be made twice. That lifts a ban which the swarm has made again. |
| Make again only what takes something away. | It withdraws a model that the operator has published again, and still drops a new model. |
| Let `--keep both` make them again. | Built first. Scripts that give it always would lift bans twice, and nothing could keep only the changes since the restore. |
| Name every ancestor, by a short hash. | Each catalogue would grow for ever, and those of ed313c81 prove nothing. |

A wrong guess was that making a change twice is harmless if the swarm still has it. A batch of invites was counted twice, which raises the number of donors that a tracker waits for.

**Cost.** A backup that is over 256 changes old asks, if the swarm has undone or overtaken its last unconfirmed change. A tracker that wrongly agrees to a rolled-back folder [still hides what was signed before that](../ancestors-reach-the-last-agreement.md#what-it-costs).

**Test.** `TestAFolderThatTheSwarmNoLongerNamesLosesNothingUnasked`.
