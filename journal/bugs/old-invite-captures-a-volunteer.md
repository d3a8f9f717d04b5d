# Joining with an old invite could tie a volunteer to an old server for good

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The old server had been switched on and had signed one change, and the real one was restarting. The volunteer never dialled the real tracker again, and went on answering with a replaced version.

**Cause.** The first fix for [a restored server's new tracker](restored-tracker-strands-volunteers.md) saved such an invite as if it were of the next epoch. An old server looks just like a restored one.

**Fix.** That part is undone. `join` only tells the server that it is behind.

**Test.** `TestVolunteersFollowTheInviteOfARestoredServerWithANewTracker`.
