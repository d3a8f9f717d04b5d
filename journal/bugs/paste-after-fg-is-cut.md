# Text that was pasted during a reply, after Ctrl-Z and `fg`, was cut or split

**Fixed.**

**Found by** reading the code.

**How it showed.** The terminal was left editing each line itself until the next prompt. It then dropped the end of a long line, and each pasted line became a message.

**Cause.** The shell resets the terminal when a program is suspended, and the editor set it again only for the next message.

**Fix.** The editor sets the terminal's mode again whenever the program gets it back.

**Test.** `TestTextThatIsPastedAfterFgIsSentWhole`.
