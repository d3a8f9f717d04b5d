# On a stale tracker's word, a command took back a replacement that the swarm already had

**Fixed.**

**Found by** a second outside test of the operator's commands.

**How it showed.** A second tracker had missed a replacement. After a restore, `trackers --add` signed the earlier version back in, and chats got it as confirmed.

**Cause.** Commands held back any version that no catalogue at hand listed. Only the seed also asked the folder whether it might have been announced.

**Fix.** One function, `neverAnnounced`, decides that for the seed and the commands alike. At first a paused seed went on recording versions as announced, so a ban sent them out; an existing test caught that under load. The seed now records a catalogue only when it is free to send it.

**Cost.** A replacement that was still waiting when its folder was copied goes out with the next command, unless a tracker is sure that the swarm lacks it.

**Test.** `TestAStaleTrackerHasNoCommandTakeAReplacementBack`, `TestAVersionThatOnlyAPausedSeedHasTakenStillWaits`, and the script `stale-tracker-has-a-replacement-undone`.
