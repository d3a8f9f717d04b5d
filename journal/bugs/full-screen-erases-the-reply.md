# Once a conversation filled the terminal, its prompt vanished and typing erased the last reply

**Fixed.**

**Found by** following up a report that no prompt was drawn after a very tall message.

**How it showed.** On the screen's last row, the prompt was not drawn until a key was pressed. Each time that a message wrapped there, it moved up over a line of the last reply, which was then missing from the scrollback too. The last line of a paste was not shown. What was sent was right.

**Cause.** The line editor steps down a row to erase what is below the message, and then steps up again. It avoids that on the last row only if it may ask the terminal where the cursor is, which Kestrel forbids because some terminals never answer.

**Fix.** Each drawing of the message ends by scrolling until two rows are free below it.

**Cost.** The terminal's last two rows stay empty.

**Test.** `TestAFullScreenKeepsItsPromptAndItsReplies`.
