# After a picture was refused in the terminal, every later message failed

**Fixed.**

**Found by** an outside test of [an earlier fix](message-sent-again-loses-its-picture.md), before any release had it.

**How it showed.** With a model that cannot see, only `/clear` took the picture off.

**Cause.** The pictures of any turn that was not kept went with the next message, even if they had caused the failure.

**Fix.** Only the same words, or `/retry`, get them again. Judging by the kind of error would not do, since a projector that nobody supplies fails like a passing outage.

**Cost.** A question in other words needs `/image` again.

**Test.** `TestAQuestionThatIsSentAgainHasItsPicture`.
