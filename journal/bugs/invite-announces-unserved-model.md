# While the seed was down, `invite` or `ban` announced a waiting `publish`, and new chats failed

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Three donors held the model, but the tracker now listed a new version that nobody could serve.

**Cause.** Those commands send the catalogue straight to the trackers, with every change that is in it.

**Fix.** While this machine's seed is not running, they sign and send an interim catalogue, which keeps the swarm's version of each replaced model, and say so. The folder's own catalogue descends from that one, and goes out when the seed starts. After `rotate-key --stolen` nothing is held back, since the swarm's version may be the thief's.

**Cost.** Such a command uses three versions of the catalogue in place of one.

**Test.** `TestABanGoesOutWithoutAModelThatWaitsForTheSeed`.
