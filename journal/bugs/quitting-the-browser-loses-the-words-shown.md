# Quitting the browser during a reply lost all of its words

**Fixed,** but for the last three seconds of them.

**Found by** an outside test of the chat page.

**How it showed.** Chromium was quit after 600 characters, and Kestrel was restarted. The conversation had none of the reply.

**Cause.** An unfinished reply was saved only at `pagehide`, which does not reach the disk when the browser quits.

**Fix.** It is saved within three seconds of each piece. Saving at `beforeunload` and `visibilitychange` instead kept the words in one run of two.

**Cost.** Another tab that shows the same conversation is redrawn as often. Saving every piece would rewrite the whole conversation for each token.

**Test.** `TestAnUnfinishedReplyIsSavedAsItComes`.
