# Text that only looked like the opening of a call was changed

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** With Llama and any tool, `user = {"name": "Bob"}` got a blank line after the `=`. At a limit on tokens, the rest was dropped.

**Cause.** The parser forgot the white space that it was holding when it met the mark, and began a new paragraph when no call followed.

**Fix.** It keeps its state until it knows whether the text is a call.

**Test.** `TestNothingThatAModelWroteIsLostOrChanged`, `TestALimitOnTokensDropsOnlyHalfACall`.
