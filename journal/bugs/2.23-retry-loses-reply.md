# A Retry that failed left no reply at all

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The earlier reply was nowhere in the browser's storage.

**Cause.** Retry removed the turn, and saved that before it had asked for anything. The terminal's `/retry` did the same to its history.

**Fix.** The earlier reply stands until the new one has ended well.

**Test.** `TestAFailedRetryKeepsTheSavedReply` and `TestAFailedRetryKeepsTheReplyAndItsVersion`
