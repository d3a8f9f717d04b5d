# `history` lost the message after a torn line, and every message's leading spaces

**Fixed.**

**Found by** an outside test of the terminal, which left it as a lead.

**How it showed.** After a last line had been cut short, the next message could not be recalled. Indented code came back without the indentation of its first line. And root appended to another of its files, if `history` in a user's folder was a hard link to that.

**Cause.** A message was appended with no look at the file's end, and was trimmed on both sides. Root refused only symbolic links.

**Fix.** A torn line is ended first, and only the white space after a message is dropped. Root refuses a file that has several names and is not the folder's owner's.

**Test.** `TestAMessageIsRecalledAsItWasTypedEvenAfterATornLine` and `TestRootsHistoryIsNotWrittenThroughAHardLink`.
