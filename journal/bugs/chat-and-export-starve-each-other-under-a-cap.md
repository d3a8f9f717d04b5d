# Under `max-download`, a chat and an export in a small cache starve each other for ever

**Fixed.**

**Found by** an outside test.

**Promises broken.** C11 (a small cache still gives the right reply), C18 (`export` works through a cache smaller than the model) and B12 (no wait beyond the patience without a verified chunk).

**How it shows.** `serve` has `cache 5MB`, which holds the dense weights and three experts, and `max-download 40Mbit`. One `export` runs, and one chat begins. There is no fault.
Neither ends or fails, nothing is logged, and the node downloads at the full cap and keeps none of it. Later chats that need a download queue behind them.
The cache stays the same: two whole experts, and one `.part` file.

**Cause,** from a dump of goroutines and from reading.

1. `MaxAsk` lets the chat ask for as many experts as the whole cache holds. It pins two, and the export's unfinished slice has the room of the third.
2. The check in `Pager.Acquire` counts only other chats' pins, so the chat asks for the third. `Store.Begin` refuses it when the hashes come, and the chunks that were asked for with them are thrown away.
3. `Room.take` tries again within 200 ms. The export is a holder, so the chat is never `alone`: it neither asks for fewer, nor counts the wait.
4. The wasted chunks use up the cap, and `creditBytes` gives every next chunk to a chat. So the export's slice is never finished.
5. `Exchange.finish` calls `chunkCame` even for a slice that could not be stored, which renews the patience of the export that is queued behind it.

**Versions.** dd2982e7, 82c33128 and 9144a3cb all do it.

| run | hung |
|---|---|
| the script, dd2982e7 | 4 of 4; the longest was stopped after 330 s and 1,582 MB, for a model of 36 MB |
| the script, 82c33128 | 3 of 4, so one clean run proves little |
| the script with `--control` | 0 of 2 |
| a chat with one model and an export of another, 82c33128 and 9144a3cb | 2 of 2 each |
| slices of 20 MB and a cache of 70 MB | at 5 MB/s, but not at 25 MB/s (one run each) |
| a cache of 20 experts, and a long prompt | 1 of 1 |
| no `cache`, but a disk that the export nearly fills, as with `--disk` | 2 of 2, and 0 of 1 with no cap |
| a slow link or a capped seed, in place of `max-download` | 0 of 3 |
| `pull --all` in place of the export | 0 of 3 |

In each of the script's runs that hung, the export ended once the chat was stopped.
On the nearly full disk there was no `.part` file. So it seems to be enough that the export waits as a holder, even with no room of its own.

**Fix.** Once a chat has been refused room, `Pager.Acquire` asks the store before it asks the swarm again, so its tries download nothing. The export's slice then finishes, and the chat has the room or asks for fewer experts. A slice that could not be stored no longer counts as progress.
Doubling the wait between tries also held, in 8 runs of 8. It was not chosen, since it still wastes chunks, and delays chats in small caches.

**Test.** `TestAChatThatWaitsForAnExportsRoomDownloadsNothing`, `TestASliceThatCannotBeStoredIsNoProgress`, and the script of this name.
