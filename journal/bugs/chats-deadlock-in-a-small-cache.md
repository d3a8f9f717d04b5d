# Chats at the same time, through a small cache, hung with no error

**Fixed.**

**Found by** an outside test of the engine.

**How it showed.** Four chats shared a cache with room for about one layer's experts. Within 3 s all stopped for good, while 1.3 MB/s of traffic went on. 9144a3cb, which ran one chat at a time, answered all.

**Cause.** A chat's slices stayed pinned until its next event, and it could give up its turn without one. Another then waited for that room while it had the turn.

**Fix.** No chat waits for room or the network during its turn, and each releases its slices as soon as it has read them. See [how a chat waits for slices](../waiting-for-slices.md).
With the deadlock gone, our test sometimes took 41 s and not 1. A chat learnt that there was no room only by downloading, and the next try for that slice then took half a second. The pager now looks at what other chats have pinned first, and the script gets 584 chats answered in place of 84.
On one busy core, the test then found a false notice that weights could not be saved, when another chat evicted the last experts of a turn that had never fitted. Such a turn now has no notice.

**Cost.** One more message to the parent for each group of slices. The speed work did not have to be undone.

**Test.** `TestFourChatsShareASmallCache`, `TestATurnThatCannotFitHasNoNoticeOfItsEvictedExperts`, `TestAChatWaitsForTheRoomOfAnExpertThatAnotherIsAboutToRead`, and the script `chats-deadlock-in-a-small-cache`.
