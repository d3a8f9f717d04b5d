# Behind a first tracker that ordered nothing, repair on full disks waited for room

**Fixed.**

**Found by** an outside reading of the code.

**How it showed.** Three of ten full donors died, and 71 slices still lacked a copy two minutes later, beside 181 with four or five, although the operator trusted every donor.

**Cause.** [A tracker that donors do not follow](first-tracker-blocks-repair.md) ordered repairs only into free room. Donors took evictions from their leader alone.

**Fix.** Where the operator allows evictions, such a tracker orders them too, and says which slice the room is for. The donor obeys only if the holders that its leader names cannot prove three copies of that slice. So a second tracker that lies, or has lost sight of some donors, takes no spare copy from a healthy swarm.
These evictions have their own queue and their own memory of silent witnesses, so that false ones cannot hold up the leader's. Each still needs three witnesses. The same repair now ends after 28 s.

**Cost.** While some slice really lacks a copy, any listed tracker can have spare copies of others evicted. A donor of an earlier build declines these orders.

**Test.** `TestATrackerThatIsNotFollowedMakesRoomForARepair` and `TestATrackerThatIsNotFollowedHasCopiesEvictedOnlyForASliceThatLacksOne`.
