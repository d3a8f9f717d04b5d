# `config disk --force` on a paused donor deleted last copies, and kept spare ones

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** A paused donor was forced to a lower size. It deleted 43 slices that nobody else had, although it had enough that others did have.

**Cause.** [The order of deletion](../order-of-deletion.md) rests on other holders' answers. A paused donor gets none, and took that silence for an answer.
There were three more faults in the same command. It held the lock on the settings, so `pause` waited behind it. It saved the size only at its end, so after Ctrl-C the lower cap lasted only until a restart. And it succeeded on a disk that refused every deletion.

**Fix.** The command saves the size first. It fails, and says why, if the donor is paused before or during the deletion, if another command changes the size, or if the disk refuses. It holds no lock meanwhile.
The lower cap stays in force, so the donor sheds its spare copies by itself when the pause ends.
A donor that asks and hears nobody still deletes, since its swarm may have ended. The command then says how many slices went with no other copy known.

**Rejected on paper.** Lifting the pause for the questions would break the promise that a paused node sends nothing, and at the monthly cap it could cost money. Answers that were saved before the pause may be weeks old.
Carrying the force out when the pause ends would delete last copies long after the owner had asked for it.

**Cost.** An owner who needs some of the disk during a pause must resume for a minute. `leave --force` still works, since it deletes everything and so needs no order.

**Test.** `TestAPausedDonorSavesAForcedCapButDeletesNothingBlindly`, `TestAPauseOrAnotherCapEndsAForcedDeletion`.
