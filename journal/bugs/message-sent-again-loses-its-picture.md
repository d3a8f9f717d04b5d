# In a terminal, a question that was sent again was answered without its picture

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** After a turn had failed or been stopped, Up and Enter got an invented colour.

**Cause.** The picture was detached before the turn, and the turn was then not kept.

**Fix.** The pictures of a turn that is not kept are attached again, and the terminal says so. `/retry` uses them up, as the next message does.

**Cost.** A user who has changed their mind must type `/clear`.

**Test.** `TestAPictureStaysAttachedUntilATurnHasKeptIt`.
