# The token `</answer>` stays in the content if words follow it

**Open.** Nothing that the model wrote is lost.

**Found by** a reading of the code, and then by a test.

**How it showed.** The content was `Yes.</answer> More.`

**Cause.** The closing tag is markup only at the end of the content, or before a call. Elsewhere the model may be quoting it.

**What was tried.** Commit 2692e0b0 took the last such token for markup. An outside test found two worse faults, so we undid it.
A reply that was cut after `s.split("</answer>")` lost the tag from its code. And the words after the token had to be held until the reply ended, so a stop string among them did not stop the model.

**Test.** `TestATokenThatClosesAnAnswerBeforeMoreWordsIsMarkup`, which is expected to fail.
