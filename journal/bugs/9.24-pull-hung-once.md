# `pull --all` hung once on a starved machine

**Open.**

**Found by** one run of `TestHelpingEvictsNothingFromTheCache`, on older code.

**How it showed.** The pull at the start of that test did not end. No record of its goroutines was kept.

**Cause.** Unknown. Pulls have since been given another way of sharing the cache, which may or may not have removed it.

**What was tried.** The test ran 24 times, three at once, on one core beside four busy loops, and passed each time. About 150 pulls also ended beside chats, exports, copies and removals in small caches.

`TestAPullEndsHoweverItsProcessesAreStalled` repeats that pull while its three processes are stopped at random, for up to 4 s at a time, and prints the goroutines if it hangs. It passed 450 times on one crowded core, in 13 s at most. But it also passed 600 times on 0c4d4d6, so it does not show that the cause has gone.

Both tests then passed 48 times each, eight at once on one core beside six busy loops, in 19 s at most.

The cause might have gone before 0c4d4d6, so the first test was also run on c5a1a980, where it was written, on 55b2be3, and on the present code. Each passed 144 times, twelve at once on one core, in 12 s at most.
Each also passed 84 times, six at once on one core, which 120 busy loops shared for much of the time. Those runs took up to 65 s on all three alike. So a machine that was four times as starved could reach the test's limit with no hang at all, but that was not shown.

The waits of a pull were also read for a lost wake-up, and none was found. A fetch has a timer of its own, and fails once its patience has run out. Each wait for room looks again after 200 ms, and the wait for a sync is answered by the goroutine that syncs. The scheduler and the locks beneath those waits were not read in full.
One wait can look like a hang and keep its promise: a seed that answers "busy" prolongs a fetch to five minutes, and the test gives up after four. Nothing shows that this was the cause. No test shows the bug, since it has never come again.

Slow syncs were tried last, and did make a small pull wait in silence, [behind every other slice's sync](slices-wait-long-for-their-syncs.md). All of the earlier tries had starved only the CPU. That wait is now far shorter, and the pull says what it waits for.
It is the likeliest cause, but without the goroutines of the one hang that cannot be shown.

[Another hang of a pull](pull-never-fails-beside-chats.md) has since been found and fixed. It needs chats on the same machine and a slice that nobody has, and that test has neither.

**Meanwhile.** If a pull makes no progress for several minutes, stop it and run it again. It resumes where it stopped.
