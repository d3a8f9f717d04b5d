# Revoked invites used up a swarm's 1,024 places for good

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After `rotate-key --stolen-folder`, 600 donors could not all be enrolled again, and a second such rotation could never finish.

**Cause.** Nothing ever left the list of revoked invites.

**Fix.** A closed swarm refuses every invite that is not listed as valid. So when its list is full, it forgets the invites that were revoked longest ago, and deletes their tickets. An open swarm must remember them, and its error says to close it.

**Test.** `TestRevokedInvitesNeverFillAClosedSwarmsList`.
