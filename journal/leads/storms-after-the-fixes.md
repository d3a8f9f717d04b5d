# Four storms after the fixes to 82c33128

`check.py` is that of the storms at 82c33128, with no new excuse. `load.py` now lists the UDP packets of a paused node, and `--upgrade` starts a tracker, six donors and two chatters on `$KESTREL_82C33128`.

    python3 load.py SEED SECONDS RECORD [--enrolled] [--busy-operator] [--upgrade]
    python3 check.py RECORD

The storms overlapped on five cores, at a load average of up to 460, so their times are no benchmark. None was run twice.

| seed | commit | faults last, and settings | API turns | commands | faults |
|---|---|---|---|---|---|
| 421 | bef896d4 | 200 s | 945 | 386 | 83 |
| 422 | bef896d4 | 200 s, `--enrolled --busy-operator --upgrade`, DISK_MB=50 | 945 | 327 | 81 |
| 423 | f3d3f908 | 100 s, `--enrolled`, DISK_MB=45, EVERY=1.5 | 567 | 103 | 64 |
| 424 | f3d3f908 | 70 s, `--busy-operator --upgrade`, EVERY=1.5 | 1,347 | 303 | 52 |

## Alarms that are settled

| alarm | storm | verdict |
|---|---|---|
| a wrong text, a wrong count of tokens, and two unknown hashes of logits | 422 | Both chatters ran 82c33128, with `typical_p` under a grammar, and the references came from the newer program. On the full files 82c33128 gives exactly the storm's texts, counts and logits, and f3d3f908 gives the references. f36988d5 records this change as its cost. B1 asks for the same build. |
| a `responses` stream names no version | 422 | The chatter ran 82c33128, which has that known bug. |
| a donor is banned, and behind, at the end | 423 | `ban --lift` had failed with "no space left on device", and the load did not repeat it. |
| a stream is silent for 16 s | 421 | The harness stalled then: its one-second sampler has a gap of 7.5 s around the late arrival. |
| UDP packets while paused | 314, earlier | paused-node-goes-on-with-a-handshake gives the same symptom. |

## Alarms that are still open

- **`pull --all` had not ended after 400 s** (421). The model has 6 MB, and the chatter a cache of 14 MB and chats all the time. 60 of its 67 slices had come within 80 s, and only six more came later. The operator withdrew, restored and replaced the model from 190 s into the pull. The command kept printing progress, but apparently the chats' ("first token"), so it was not deadlocked. In `pull-waits-behind-chats.py` a like pull took 27 s, against 9 s with no chats (one run each).
- **A donor's first streams are silent for 15 to 20 s** (423, three streams on two donors; F5). They were those donors' first requests, and the harness's sampler kept time meanwhile. A guess: the donor starts its chatter before the signs of life begin. Try a donor's first chat on a slow disk.
- **`pull --all` took 277 s to end after SIGTERM** (423). It then said "interrupted". The load gave up after 60 s, so that machine's restore was left out. `Store.Close` waits for its commits, and unmounts on the same disk took minutes then. No stack was taken.
- **A donor exceeds `max-upload 1Mbit` for 20 s** (422, 423; H1), by up to 59% on the wire. In 422 `sent_bytes_total` fell 1.8 MB behind the cap in 44 s, and then made up 1.8 MB, with 1.9 MB counted in 5.7 s. So the average holds, but not "within about a second and one chunk".
  By reading, `Cap.Wait` lets each network pay for a batch in small turns, and `finishBatch` sends nothing until all is paid, so several batches leave together. `clockRate` admits more while the link looks unused.
  `upload-bursts-past-its-cap.py` did not reach its own generous bar in its one run: at worst 845 kB left in 2.8 s.
  Separately, a seed with that cap and twelve pulling peers put 25% more than the cap on the wire for 60 s, and 41% more for 22 s in a run with a 6 s cut (one run each, short of CPU). Control messages and retransmissions were not told apart.

## Not tried

- Read errors, hung disks, LANs, restores of the operator's folder, and a GPU.
- References for a chatter on 82c33128 should come from that program.
- A7 is still not judged. The slowest right turn took 346 s, through a small cache.

## The alarms of storm 424, none of them settled

| alarm | what is known |
|---|---|
| Tracker t3 ends with no catalogue, and says that the swarm does not list it (E7, F11). `status` fails 50 times with a tracker up (E2). | t3 began on 82c33128. In the four failures that were read, it was the only tracker in reach. Try an old tracker with an empty disk in a new swarm (G17). |
| A turn that had worked fails offline (A4, C3). | c0 began on 82c33128. |
| `pull ag --all` has not ended after 400 s. | c5 is private, runs f3d3f908, and has no limit on its cache. Compare 421. |
| `status` once counts more copies than there are (A5). | One tracker was frozen, one cut off, and t3 had just come back from a cut of 34 s. |
| One hash of logits is unknown (B3). | c4 began on 82c33128. No text differed. Compare 422. |
| Two answers are silent for too long (F5). | c1 and c5, on f3d3f908, while the machine was starved. |

In 424, t3 and c0 were never upgraded, nor was c4. t3 had only that cut before the end, and kept its disk. c0's offline turn followed a power cut.
So t3 never had a catalogue: its version was 0 in all 849 samples, although `trackers --add` had succeeded. In 422, beside a host on bef896d4, the same old tracker got one. A change between bef896d4 and f3d3f908, such as 74ff5d95, or a race, may be the cause. It was seen once.

[A later check](storm-424.md) settled four of the alarms of storm 424.
