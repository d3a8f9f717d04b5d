# The terminal's quit key, pressed during a reply, left it without echo

**Fixed.**

**Found by** an outside test of [the fix for pasted text](paste-during-reply-is-cut.md), which had caused it.

**How it showed.** The program died, and the shell then showed nothing of what was typed.

**Cause.** Echo is now off during a reply, and that key kills the program before it can restore the terminal.

**Fix.** That key does nothing in a conversation. Ctrl-C stops a reply, as before.

**Test.** `TestCtrlBackslashDuringAReplyDoesNotLeaveTheTerminalWithoutEcho`.
