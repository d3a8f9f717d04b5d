# On a thin uplink, a chatter's uploads starve its own chat, beside an idle seed

**Open.**

**Found by** an outside test at the system's limits.

**Class.** Broken promise. **A regression.**

**Promise.** E1, "no turn fails" while a slice has a holder; H7's short queue.

**Trigger.** Plain use. Twenty first chats on lines of 4 Mbit/s down and 256 kbit/s up, with 500 ms buffers.

**How it shows.** 4 of 4. Up to 9 chats failed with `no reachable holder`, while the seed was three quarters idle. At 8 Mbit/s and 512 kbit/s, with 1 s buffers, 3 failed and 14 were unfinished after 170 s. With `--max-upload 100kbit`, 5 failed. 56a64e4b answered all twenty, 2 of 2.

**Control.** With `--private`, all are answered within 90 s.

**Cause.** `governor/controller.go`, `uplinkPolicy` never goes below 0.6 Mbit/s. Each chatter offered its line twice its rate, so asks and acknowledgements were queued or lost. The seed then sent it 50 to 600 kbit/s; under 56a64e4b, 900 to 2,800.
Read only: the new `windowIsFull` covers at most 200 ms of the receiver's upload queue, and falls to 11 kB. `shareDownlink` also gives parts to neighbours that cannot deliver.

**Suggested fix.** Let the floor follow the measured uplink, and stop serving while the own chat starves behind a full queue.

**Elsewhere.** `minPathRate` and `minAllowance` are floors for each connection, so they add up.

**What failed.** Commit b87aac5b lets the floor fall to 24 kbit/s while the node downloads behind a queue of over 100 ms. Alone that changed nothing, since probes took 130 kbit/s of the 256. With those spared too, the queue in the governor's test network fell from 250 to 15 ms.
On virtual links no turn failed, and the mean excess was 69 s, with 227 for the slowest. But in the script, on three cores, no chat was answered within 170 s, one failed, and the seed sent 8 Mbit/s. So it was taken out again.
The slowest virtual turn spent 190 s in neighbours' queues, so the next try should keep chats from asking such neighbours at all.

**Test.** The script of this name in `test/outside/open` is expected to fail.
