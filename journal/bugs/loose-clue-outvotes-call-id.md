# A call with other arguments outvoted the very call, after a made-up greeting

**Fixed.**

**Found by** an outside test of [the fix for a call's defaults](default-argument-changes-version.md).

**How it showed.** A trimmed conversation went to the new version, once that had called the same tool after the same greeting and question.

**Cause.** Replies were counted before clues were ranked, and that loose clue was credited with the greeting too.

**Fix.** A loose clue counts only for its own reply, and only if no better clue has found that reply.

**Test.** `TestALooseClueDoesNotOutvoteTheVeryReply`
