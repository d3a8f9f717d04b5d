# Donors that died while the tracker restarted were repaired in the lowest class, if chats were busy

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** Three copies took 177 s, against a bound of 93.

**Cause.** A new slice's copies wait behind chats, and a restarted tracker could not tell a slice that had lost copies from a new one.

**Fix.** When a tracker first plans, it takes every slice that has a copy to have had three.

**Cost.** A restart in the middle of a launch gives the few slices that have one or two copies the share of repairs.

**Test.** `TestARestartedTrackerRepairsAModelThatChatsAreUsing`.
