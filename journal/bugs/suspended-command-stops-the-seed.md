# Beside a suspended command, a starting seed served nothing

**Fixed.**

**Found by** an outside test of the limits.

**How it showed.** Chats failed, and `host` ignored SIGTERM.

**Cause.** The seed waited for the folder's lock with no limit.

**Fix.** It waits two seconds, and goes on without its note.

**Cost.** A seed that must sign an interim catalogue still waits.

**Test.** `TestASeedDoesNotWaitForASuspendedCommand`, and the script `suspended-command-stops-the-seed`.
