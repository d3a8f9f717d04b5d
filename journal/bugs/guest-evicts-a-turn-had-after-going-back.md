# Another user's chat can evict a model that the owner has only chatted with under an earlier version

**Open.**

**Found by** a review of [the fix for a pull after going back](guest-evicts-a-model-pulled-after-going-back.md).

**How it showed.** The owner's chat had left no mark, as after going back to 10a2536 and upgrading again. Another user's chat with a second model evicted all of its slices.

**Cause.** That version does not record who chatted. The same holds for a model that was pulled there, if other users have chatted with it too.

**What was tried.** That fix takes a whole model with no mark for the owner's, and even that [shut other users out](upgrade-locks-guests-out.md) of a cache that they had filled. It was not extended to partly cached models, since those are what other users' chats under that version leave too.

**Meanwhile,** chat with the model or pull it once after upgrading again.

**Test.** `TestAGuestSparesATurnThatTheOwnerHadWithAnEarlierVersionSince` shows it.
