# On a stale tracker's word, a command took back a replacement that the swarm already had

**Fixed.**

**Found by** a second outside test of the operator's commands.

**How it showed.** A second tracker had missed a replacement. After a restore, `trackers --add` signed the earlier version back in, and chats got it as confirmed.

**Cause.** Commands held back any version that no catalogue at hand listed. Only the seed also asked the folder whether it might have been announced.

**Fix.** One function, `neverAnnounced`, decides that for the seed and the commands alike.

**Cost.** A replacement that was still waiting when its folder was copied goes out with the next command.

**Test.** `TestAStaleTrackerHasNoCommandTakeAReplacementBack`, and the script `stale-tracker-has-a-replacement-undone`.
