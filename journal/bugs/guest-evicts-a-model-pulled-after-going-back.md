# Another user's chat evicted a model that the owner had pulled with an earlier version

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The owner went back to 10a2536, pulled all of a model, and upgraded again. Another user's chat with a second model evicted a quarter of it, and it failed offline.

**Cause.** That version does not mark the owner's models, and whole ones were looked for only at the first upgrade.

**Fix.** Before the first chat of another user after each start, every whole model becomes the owner's, unless another user has chatted with it. Those chats now leave a mark of their own.

**Cost.** A model that the owner only chatted with after going back, that was pulled there [before this fix first ran](upgrade-locks-guests-out.md), or that others have used too, is the owner's only from the owner's next use of it, since nothing records what that version did. That was [fixed later](guest-evicts-a-turn-had-after-going-back.md).

**Test.** `TestAGuestSparesAModelThatAnEarlierVersionHasPulledSince`. `TestAModelThatGuestsHaveFetchedInFullIsNotTheOwners` guards the other side.
