# The token `</answer>` stayed in the content if words followed it

**Fixed.**

**Found by** a reading of the code, and then by a test.

**How it showed.** The content was `Yes.</answer>\nIt has a lock.`

**Cause.** The closing tag was markup only at the end of the content. That rule was made for plain text.

**Fix.** Where the tag is a token, the last one closes the answer, and later words are a new paragraph. It is still a mention after a backtick, or after `<answer>` in the content, as for `</think>`. A stop string can name it.
To take the first one would have cut an answer that explains the tag.

**Cost.** The words after such a token are sent only when the next one comes, or the reply ends.

**Test.** `TestTheLastTokenThatClosesAnAnswerIsMarkup` and `TestTheTagThatClosesAnAnswerCanBeAStopString`.
