# After the server's tracker was given a new address, invites still had the seed's old one

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** With the tracker down, a newcomer failed beside a running seed.

**Cause.** `trackers --add` changed only the charter.

**Fix.** A seed that was on the port after a tracker's moves with it, in the same catalogue. The command cannot know whether the seed has really moved, so it says what it has done, and how to undo that.

**Test.** `TestASeedMovesWithTheTrackerBesideIt`.
