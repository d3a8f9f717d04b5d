# `TestPromisesHoldUnderAttack` failed on a machine with several times more work than cores

**Fixed.**

**Found by** runs of the whole suite on busy machines.

**How it showed.** Under the race detector, with 24 busy loops on its four cores, one chat in six failed with `no reachable holder` among false donors.

**Cause.** There were two. A node that is short of CPU dials one peer at a time, and took those first that claimed to be fastest, so false holders could use up its patience.
And a node that has just started knows nothing of its lag. Its handshakes ran late, so it began a second beside each, gave both up after 4 or 5 s, and began again. A trace showed chatters spending most of their time on reaching the tracker.

**Fix.** Such a node now dials each network in turn. A dial's waits leave out the time in which the process was waiting for a CPU, up to twice their own length.
With 36 busy loops and only the first change, all of 12 cases passed, and their first chats took 41 to 104 s. With both they took 11 to 49 s. [Far greater shortages](9.10-chats-fail-when-short-of-cpu.md) still fail a chat.

**Cost.** On a starved machine a dead peer can take 12 s to give up on. A dial that is waiting wakes the process 20 times a second.

**Test.** `TestALateNodeDialsEachNetworkInTurn` and `TestADialsWaitsGrowWhileTheProcessIsShortOfCPU`.
