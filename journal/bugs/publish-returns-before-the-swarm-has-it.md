# A conversation that began just after `publish` got the replaced version

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** For up to 250 ms after `publish` had succeeded, a new conversation got the replaced version as confirmed, and kept it.

**Cause.** The command only wrote the catalogue, which the seed polls.

**Fix.** If the seed is running, `publish` waits until a tracker has the model. If none has within six seconds, or no seed runs, it says so.

**Cost.** `publish` takes up to 250 ms longer, or six seconds beside a seed that is paused or cut off.

**Test.** `TestPublishReturnsOnceTheTrackerHasTheModel`.
