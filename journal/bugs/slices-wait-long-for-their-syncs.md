# On a disk that syncs slowly, a pull waited in silence, and a power cut could undo a chat that had worked

**Fixed.**

**Found by** an outside storm with power cuts, whose [alarms were then repeated one at a time](../leads/storm-424.md). 82c33128 does the same.

**How it showed.** Each sync took 0.7 s. After one chat, a pull of 19 slices of another model had not ended in 40 s. A power cut 15 s after the reply left 30 of its 463 slices, and the same chat failed offline.
In another storm a pull took 277 s to end after SIGTERM. No stack was taken, but `Close` waited for the same queue.

**Cause.** One goroutine synced slices one at a time. A pull and `Close` waited for the whole queue, and a reply waited for none of it.

**Fix.** The store syncs up to 32 files or 64 MB at once. Whoever waits names its slices, and those go first, one from each waiter in turn, so a chat does not wait for all of a pull.

- A turn ends only once the slices that it used are durable. Its text streams as before, and it has given back the model and its room in the cache before it waits. If one of them could not be saved, or 15 s have passed, the reply ends with the notice that it may not work offline. Its slices stay at the front.
- A pull waits only for its own slices, and says "saving to disk". The pull above takes 3 s.
- `Close` begins no round after 5 s. The next `Open` hashes the files that are left, and commits them, as it does after a kill. Nothing that was confirmed is among them.

Syncing many files at once would not have been enough: 533 prefetched files were still waiting at the power cut. `syncfs` was not used, since it also waits for other programs' writes, and does not say which file failed.

An outside test found two mistakes in the first form of this fix. It limited each round to 30 s, and not the whole wait, so with syncs of 20 s a finished reply was held for 142 s.
And it gave no notice for a sync that had failed before the turn ended, since the store had forgotten that slice.

**Cost.** The end of a turn that fetched something waits for its last syncs. On a disk that keeps up that is two rounds at most, and on any disk 15 s. A turn that fetched nothing does not wait, unless it overlapped one of the same model that did.
Up to 32 threads may be in a sync. A reply that is stopped half-way waits for nothing.

**Test.** `TestAFewSlicesAreSavedAheadOfMany`, `TestCloseLeavesALongBacklogToTheNextStart`, `TestSavingOnADiskThatHangsAndThenFails`, `TestAReplyDoesNotWaitLongForManyRounds`, and the script `record/slices-wait-long-for-their-syncs`, alone and with `--cut`.
`TestAFinishedReplysWeightsAreDurable` uses a real disk, so without the fix it fails only in some runs.
