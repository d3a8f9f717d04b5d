# Fetching in the background went on long after ten minutes without use

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** Slices still came 11 minutes after the only chat.

**Cause.** It stopped only if no slice had arrived for ten minutes either, and a restart began the ten minutes again.

**Fix.** It stops ten minutes after the last use, whose time is saved.

**Cost.** On a slow link the rest of a model is finished only by further use, or by `pull --background`.

**Test.** `TestPrefetchingEndsTenMinutesAfterTheLastUse`, `TestARestartDoesNotRenewPrefetching`.
