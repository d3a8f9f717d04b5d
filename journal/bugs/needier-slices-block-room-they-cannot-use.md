# Slices that found no room stopped the repair of others, on a donor that held all of them already

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** After a death, 42 slices stayed at two copies for good, beside a donor with 96 MB free. A `leave` waited for the same reason.

**Cause.** While the slices with the fewest copies lacked room, no others were served, so as to save it for them.

**Fix.** Other slices below the floor are served from the donors that could take none of the needier ones.

**Test.** `TestSlicesThatFindNoRoomDoNotHoldBackRoomThatTheyCannotUse`.
