# Old versions cost a seed gigabytes, and hold up chats at each replacement

**Open.**

**Found by** an outside test at the system's limits.

**Class.** Broken promise. Worse than in 56a64e4b.

**Promise.** G6's 262,144 slices; A7, a slice arrives "within seconds"; threats.md's 1 GiB for a seed, or 2.5 with garbage.

**Trigger.** Plain use. A model of 260,000 slices is replaced for the 32nd time, and the old files remain.

**How it shows.** 2 of 2. The seed reached 3.5 and 3.8 GB, and chats waited 35 and 25 s on its CPU. 56a64e4b: 2.3 GB and 6 s. With 15,000 slices, 200 versions took 1.2 GB and 13 s. Replacing that model every second or two took the seed to 0.2, 0.8 and 2.9 GB after 20, 40 and 60 versions.

**Control.** One old version: 218 MB, and 3 s of CPU.

**Cause.** (read) `Seed.serve` in node/seedoffer.go parses and records every retired manifest again, before it announces the catalogue. `Origin.SetReplaced` then queues an event for each slice of every replaced version, changed or not, and searches all versions for each. `watchers.queue` in store/events.go has no bound.

**Suggested fix.** Keep parsed sources, announce the catalogue first, and send events only for versions that came or went.

**Elsewhere.** Chatters and donors hold every retired manifest in memory, and grew by 1.5 MB for each version of 15,000 slices.

**Test.** The script of this name in `test/outside/open` is expected to fail.
