# Four alarms of storm 424

Nothing points to a change since 82c33128. "New" means 673591c8, though the storm ran f3d3f908. Each case below ran once, and no fix was tried.
The second and third are now [an open bug](../bugs/slices-wait-long-for-their-syncs.md).

## 1. The old tracker with no catalogue: the harness's fault

t3's delayed link never worked. Its tap `t3B` had carried 0 bytes each way at the end, and peers logged "no route to host".
So `status` failed when the only tracker that was "up" could not be reached, and the storm really had two trackers.

| a tracker is added | result |
|---|---|
| old tracker and new host, or all new | the tracker has the catalogue within a second |
| all on 82c33128 | it has the catalogue |
| `t3A` set down before t3 starts, with an old or a new host | the storm's words from `/healthz`, and the storm's line in the seed's log |

The probe's first form, used for the second row, also took "waiting for donors" for a failure. That row rests on the tracker's log.

**Fix.** `kit.delay` should wait until a packet crosses the link, and keep wirefilter's stderr. Why the link was dead is unknown. wirefilter may have connected before the switch listened.

**Leads, in both builds.** A tracker that has never had a catalogue says that it is not listed, which it cannot know. The seed's debug log says that its own tracker "answered at the address of" the unreachable one.

## 2. `pull --all` does not end: it waits for other slices' syncs, as in 82c33128

**Cause.** `Chatter.complete` calls `Store.Sync`, which waits for every queued slice of every model. One goroutine syncs them one at a time. Nothing tells the user that the disk is the reason.

**In the record.** From 35 s to 405 s, each of eight chatters finished only 1.5 to 2.2 files a second, private or not. c5 finished 686 then, and 1,251 in the next 20 s.
The pull was ended at 409 s, and c5's other pull succeeded at 424 s. There is no stack of `serve`, so the storm's cause is inferred. Storm 421 was not examined.

**On the programs.** That bug's script adds 0.7 s to each fsync. After one chat, a pull of 19 slices had not ended in 40 s on either build, with 491 files unsynced on the new one and 97 on 82c33128.
With no delay, the new build took under a second. The backlogs vary: in the runs of section 3, the old build's was the larger.

**Fix.** Sync a pull's slices first, wait only for those, and say "saving to disk" meanwhile. Syncing several files at once should also shorten the queue.

## 3. A turn fails offline after a power cut: the same queue, as in 82c33128

c0 itself ran 82c33128. Its turn ended at 126 s and the power cut began at 141 s, while it was finishing about one file a second. A reply does not wait for its slices to be synced.

With `--cut`, the script cuts the power 15 s after a reply. Both builds then give the storm's error: the new one kept 30 of 463 files, and 82c33128 kept 23 of 655. With no delay, the new one kept all 381, and the turn worked.

**Fix.** C1 and C3 speak of restarts and kills, and C5 of reported slices, but A4 has no such limit. The smallest fix is to state that a power cut loses slices that are not yet synced.
To close the gap, a turn must wait for its own slices' syncs before it ends, which would delay replies on slow disks.

## 4. `status` counts too many copies: the checker dated a fault too early

The counts [0, 2, 23, 98, 72, 9, 5] are exactly those of the disks of all donors but d4, d8 and d13. No other choice of three fits. So the disputed donor is d2.
The checker takes d2 for dead from 46.9 s, when its fault was noted. But the starved harness cut its power late: d2 sent and received until about 55 s, when it was killed.
`status` began at 62.8 s, within the checker's 12 s of that. t2's cut also came late, and t3 played no part.

This verdict rests on the record alone, which is too coarse to judge D2's 8 s: d2 had been silent for 7 to 10 s. The heartbeat's interval is the same in both builds.

**Fix.** Note when each fault has taken effect, and date a donor's death from that.
