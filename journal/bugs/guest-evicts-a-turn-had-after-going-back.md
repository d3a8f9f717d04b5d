# Another user's chat evicted a model that the owner had only chatted with under an earlier version

**Fixed.** Later builds [no longer write the line in `format-2`](../dropping-old-protocols.md), but still read that of 9144a3cb.

**Found by** a review of [the fix for a pull after going back](guest-evicts-a-model-pulled-after-going-back.md).

**How it showed.** The owner's chat had left no mark, as after going back to 10a2536 and upgrading again. Another user's chat with a second model evicted all of its slices.

**Cause.** That version does not record who chatted, and nothing told that it had run. The same held for a model that was pulled there, if other users had chatted with it too.

**Fix.** A chatter now puts a line of text in `format-2`, which every earlier version that knows the file empties at its start. If the text has gone, the start counts as a first upgrade, and every model with weights here becomes the owner's.
A model with no mark at all is the owner's too, if the cache has an expert of it that no marked model explains. The upgrade from cb4b95a marks partly cached models as the other users', like whole ones, so that this rule does not shut them out.

**Cost.** After going back to any earlier version, what other users fetched is spared too. If that fills the cache, their chats with other models are refused until the owner runs `kestrel rm`, as the error says.
Nothing records a visit to 10a2536 that was made before this version first ran. If that followed cb4b95a, or if other users have chatted with the model, it is the owner's only from the owner's next use of it.

**Test.** `TestAGuestSparesATurnThatTheOwnerHadWithAnEarlierVersionSince` and `TestAGuestSparesWhatTheOwnerMayHaveUsedWithAnEarlierVersionAfterOtherGuests`. `TestAnUpgradeKeepsAnEarlierVersionsWordThatAPartlyCachedModelIsNobodys` guards the other side.
