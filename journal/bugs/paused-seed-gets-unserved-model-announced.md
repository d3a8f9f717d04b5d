# While the seed was paused, `invite` or `ban` announced a waiting `publish`, and new chats failed

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A second tracker was told of a version that nobody could serve, although three donors had the earlier one. Quiet hours and the monthly cap had the same effect.

**Cause.** A paused seed still saves each new catalogue, and that was taken to mean that [it was working](frozen-seed-gets-unserved-model-announced.md), and that the swarm might have the new version.

**Fix.** If any tracker answers, a running seed counts as working only once a tracker lists the folder's models. So a seed that is cut off is noticed too.

**Cost.** The command waits up to 6 s for that, if it comes just after a `publish` and no tracker runs on the same machine.

**Test.** `TestABanDoesNotAnnounceAModelThatWaitsForAPausedSeed`.
