# Quitting the browser during a reply loses the words that were shown

**Open.** Press Stop, or close the tab, before you quit.

**Found by** an outside test of the chat page.

**How it showed.** Chromium was quit after 600 characters, and Kestrel was restarted. The conversation had none of the reply.

**Cause.** An unfinished reply is saved only at `pagehide`, which does not reach the disk when the browser quits.

**What was tried.**

| attempt | result |
|---|---|
| save at `beforeunload` and `visibilitychange` too | It kept the words in one run of two |
| save the conversation within three seconds of each piece (78d345d1) | It kept 436 of 614 characters, but `TestAMessageWaitsForTheReplyBeforeIt` then failed on a busy machine: another tab's waiting message was never sent. By our reading, the save put back an older copy of that turn, since a tab's own copy wins a tie |

**What to try.** Save the unfinished words under a key of their own, which no other tab writes.

**Test.** The script of this name, which is expected to fail.
