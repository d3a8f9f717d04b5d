# `catch-up` undid a replacement, because the swarm had only published the old file again

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The old version stayed current, with no conflict named.

**Cause.** The facts that the second publish had added counted as other weights.

**Fix.** Facts and the publisher are merged as details.

**Cost.** None.

**Test.** `TestPublishingTheSameFileAgainOutweighsNoReplacement`, and the script `catch-up-drops-a-replacement-for-a-republished-model`.
