# Under `serve --file`, `chmod` or a hard link failed every chat until a restart

**Fixed.**

**Found by** an outside test of the clients' APIs.

**How it showed.** After a backup with hard links, every request got 503, `changed while it was being read`, although no byte had changed.

**Cause.** The check counted any new time of change of the inode, as suits `publish`.

**Fix.** If only that time differs, the samples behind the version are read again, and the file counts as unchanged if they agree.

**Cost.** Each later request reads those samples. A write that keeps the size and the time, and misses the start of every tensor, goes unnoticed.

**Test.** `TestOnlyAChangeOfItsContentsEndsAServedFile`.
