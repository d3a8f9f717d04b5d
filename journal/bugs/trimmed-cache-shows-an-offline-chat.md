# A cache that was trimmed during an offline reply showed the prompt

**Fixed.**

**Found by** an outside test of what a volunteer keeps.

**How it showed.** `cache` was lowered during the reply. All 62 of the prompt's slices stayed, against about 60% of other prompts'. A later `serve` was public, and another member could run only that prompt from it.

**Cause.** A running turn's slices are evicted last, and only adding a slice made it private.

**Fix.** In a private or offline process, a slice that an eviction passes over because a turn holds it becomes private first, as if the turn had fetched it. If that cannot be recorded, nothing is evicted.
Evicting in the public order regardless would have been simpler, but would fail the offline reply. Making all of the turn's slices private would cost a sync for each.

**Cost.** The chatter then stays private until those slices are deleted.

**Test.** `TestASliceThatStaysOnlyForASecretTurnCountsAsAddedByIt`
