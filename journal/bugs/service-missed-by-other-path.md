# `leave` missed the service when the data folder was named through a symbolic link

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The unit stayed enabled, and failed at each boot.

**Cause.** The unit's name is a hash of the path as it was typed.

**Fix.** The data folder records its service. For an earlier version's, the resolved path is tried too.

**Test.** `TestAServiceThatDoesNotStartLeavesTheEarlierOne`.
