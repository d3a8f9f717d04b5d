# After a move, `catch-up` on the old server set its seed against the new one

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The operator caught up on the old server, as its log advised, and restarted it. Its seed ousted the new one, and chats failed or got a replaced version.

**Cause.** The seed paused only while its folder was behind.

**Fix.** It records the address that it has been moved to, in `seed/moved-to`, and stays paused while the catalogue has it there. A folder that has itself been restored records nothing, since it may be on the new machine.

**Cost.** If the old machine is later given that very address, the operator must delete the file, as the log says.

**Test.** `TestAnOldServerThatMissedTheMoveHearsOfItAndOfLaterChanges`.
