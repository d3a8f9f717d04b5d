# A message that began with `/set`, `/show`, `/load` or `/save` could not be sent

**Fixed.**

**Found by** an outside test of the terminal.

**How it showed.** A pasted text of several lines that began with `/set` got the list of commands, and no reply.

**Cause.** Only a message's first word was looked at.

**Fix.** A message of several lines is never a command. For a single line, the help says that it was not sent, and that a space before it sends it.

**Test.** `TestAMessageThatOnlyBeginsLikeACommandCanBeSent`.
