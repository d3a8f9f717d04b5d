# On a disk that syncs slowly, a pull waits in silence, and a power cut can undo a chat that has worked

**Open.**

**Found by** an outside storm with power cuts, whose [alarms were then repeated one at a time](../leads/storm-424.md). 82c33128 does the same.

**How it shows.** Each sync takes 0.7 s. After one chat, a pull of 19 slices of another model has not ended in 40 s. A power cut 15 s after the reply leaves 30 of its 463 slices, and the same chat fails offline. The slices can be fetched again.

**Cause.** One goroutine syncs slices one at a time. A pull waits for the whole queue, and a reply waits for none of it.

**Why it is open.** No fix was tried. Syncing many files at once would shorten the queue. A pull could wait only for its own slices, and say that it is waiting for the disk. A turn would have to wait for its own before it ends.

**Test.** The script `record/slices-wait-long-for-their-syncs`, alone and with `--cut`.
