# A lack of file descriptors that lasts over a minute fails a chat

**Open.**

**Found by** reading [the fix for shorter ones](../out-of-descriptors.md) beside promise E1, which has no exception for it.

**How it shows.** The chat ends with the system's `too many open files`. No reply is wrong, and no copy is lost.

**Cause.** An open waits for one minute, whatever `--patience` says. It cannot be cancelled, so a longer wait would hold up the node's exit too.

**Meanwhile.** Raise the limit of open files, and send the message again.
