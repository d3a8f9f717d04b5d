# After one very long message, no later one was recalled in the terminal

**Fixed.**

**Found by** an outside test of the terminal.

**How it showed.** A message of over 64 KiB was pasted. In every later conversation, Up gave the one before it.

**Cause.** The line editor's reader of the file stops at such a line.

**Fix.** Kestrel reads the file itself, so the messages that were hidden are found again.

**Test.** `TestMessagesAfterAVeryLongOneAreRecalled`.
