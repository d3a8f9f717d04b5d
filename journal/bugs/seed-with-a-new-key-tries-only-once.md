# A seed with a new key tried only once to sign itself in

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The disk was full when its wait ended, and chats went on failing once there was room.

**Cause.** [Signing later](restored-server-hands-out-what-it-knows-is-withdrawn.md) turned an error that ended the process into a line in the log.

**Fix.** It tries again every 5 s.

**Cost.** None.

**Test.** `TestASeedWithANewIDKeepsTryingToSignItselfIn`, and the script `seed-with-a-new-key-tries-only-once`.
