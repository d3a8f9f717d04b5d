# A pause or Ctrl-C made a command sign from a folder that was behind

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The operator's folder had been restored from before a ban. `describe` was waiting for a slow tracker when `pause` was run, and it signed its change at once, instead of ending or being refused.

**Cause.** Ending the command ended its wait for the trackers, which then counted as silent. Signing works without them.

**Fix.** A command that has ended during that wait signs nothing, nor does one that finds a pause just before it signs. A tracker, a seed or a `share` that starts paused still signs what it needs.

**Test.** `TestACommandThatEndsBeforeTheTrackersHaveAnsweredSignsNothing`.
