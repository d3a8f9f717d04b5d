# Two `kestrel trackers` commands at once both succeeded, and one undid the other

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** In more than half of the rounds an added tracker was missing, or a removed one was back.

**Cause.** The list was read and edited before the lock was taken. Invites and seeds were changed in the same way.

**Fix.** Every change is an edit that one function applies under the lock, where it also checks, signs and saves. Enrolling, closing the swarm and renewing the operator's invite are each one catalogue now, and not two or three.

**Test.** `TestChangesOfTrackersAtOnceLoseNothing`.
