# `pull --all` hung once on a starved machine

**Open.**

**Found by** one run of `TestHelpingEvictsNothingFromTheCache`, on older code.

**How it showed.** The pull at the start of that test did not end. No record of its goroutines was kept.

**Cause.** Unknown. Pulls have since been given another way of sharing the cache, which may or may not have removed it.

**What was tried.** The test ran 24 times, three at once, on one core beside four busy loops, and passed each time. About 150 pulls also ended beside chats, exports, copies and removals in small caches.

**Meanwhile.** If a pull makes no progress for several minutes, stop it and run it again. It resumes where it stopped.
