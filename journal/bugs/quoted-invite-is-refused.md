# An invite from a mail or a chat was refused as mistyped

**Fixed.**

**Found by** reading the parser, and then shown by a test.

**How it showed.** A line of text after it, wrapping with spaces or `> `, underscores around it, or a capital K made a whole invite fail.

**Cause.** The parser took the next line for more of the invite, and stopped at a space.

**Fix.** It joins the pieces until the checksum matches.

**Cost.** None.

**Test.** `TestAnInviteIsFoundAsMailAndChatProgramsLeaveIt`.
