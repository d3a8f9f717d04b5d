# A space did not send `/clear` to the model, as the help said that it would

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The help of a conversation says to begin a line with a space to send it. But " /clear" erased the conversation without a word, and " /bye" ended it.

**Cause.** The known commands were compared with the line after its spaces had been trimmed.

**Fix.** A line that begins with a space is never a command.

**Test.** `TestASpaceSendsEveryCommandToTheModel`.
