# In a terminal, a question that was sent again was answered without its picture

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** After a turn had failed or been stopped, Up and Enter got an invented colour.

**Cause.** The picture was detached before the turn, and the turn was then not kept.

**Fix.** If a turn is not kept, the same words get its pictures again, as `/retry` does. The terminal says that any other message will not.

**What was tried.** We first attached them to whatever came next. An outside test showed that a picture which the model cannot see then failed every later message, and only `/clear` took it off.

**Cost.** A question in other words needs `/image` again.

**Test.** `TestAQuestionThatIsSentAgainHasItsPicture`.
