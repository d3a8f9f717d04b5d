# Quitting the browser during a reply lost the words that were shown

**Fixed.**

**Found by** an outside test of the chat page.

**How it showed.** Chromium was quit after 600 characters, and Kestrel was restarted. The conversation had none of the reply.

**Cause.** An unfinished reply was saved only at `pagehide`, which does not reach the disk when the browser quits.

**Fix.** The tab that follows a reply stores it as it comes, under a second key of its conversation. Loading adds it to the turn that has the same reply id and fewer words.
The key goes with its conversation, or at the first successful save after the reply has ended or another has been asked for. The conversation's own key is written no more often than before, and has the same format.

| attempt | result |
|---|---|
| save at `beforeunload` and `visibilitychange` too | It kept the words in one run of two |
| save the conversation within three seconds of each piece (78d345d1) | It kept 436 of 614 characters, but `TestAMessageWaitsForTheReplyBeforeIt` then failed on a busy machine: another tab's waiting message was never sent. By our reading, the save put back an older copy of that turn, since a tab's own copy wins a tie |
| a second key, which every save removes | A tab that changed a setting removed the key that another was writing. `TestTheEndOfAReplyKeepsAnotherTabsSettings` failed on the extra storage event |
| **a second key, which stays while the last turn's reply may grow** | It keeps every character |

**Cost.** A reply that never ends may be stored twice until the next message or Retry.
Each batch of pieces rewrites the reply so far, which takes a median of 0.2 ms at 4 kB and 1.2 ms at 200 kB. A browser that is killed, or loses power, still loses what it had not yet written to its disk.

Chromium rations its writes to the disk, so we measured whether saving less often would help. It does not, and it would lose the last words.
These are the seconds from the end of a reply, which took 30 s, until it was in the profile's files, in one run each:

| saves a second | 4 kB | 200 kB |
|---|---|---|
| none, as before | 30 | 30 |
| 2 | 30 | 39 |
| about 47 | 30 | 39 |

**Test.** `TestTheWordsShownOutlastTheBrowserAndTheNode` and the others in `internal/httpd/web/unfinished_test.go`, and the script of this name, which quits a real browser.
