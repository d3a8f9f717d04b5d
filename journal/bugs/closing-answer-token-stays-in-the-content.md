# The token `</answer>` stayed in the content if words followed it

**Fixed.**

**Found by** a reading of the code, and then by a test.

**How it showed.** The content was `Yes.</answer> More.`

**Cause.** The closing tag is markup only at the end of the content, or before a call. Elsewhere the model may be quoting it.

**What was tried.** Commit 2692e0b0 took the last such token for markup. An outside test found two worse faults, so we undid it.
A reply that was cut after `s.split("</answer>")` lost the tag from its code. And the words after the token had to be held until the reply ended, so a stop string among them did not stop the model.

**Why the tag cannot be removed.** The first of these replies is the beginning of the second, token for token.

| reply | the first `</answer>` is |
|---|---|
| `<answer>42</answer> That is how the file ends.` | markup, with a remark after it |
| `<answer>42</answer> That is how the file ends.</answer>` | text, which the model quotes from the file |

A stream must send or drop the tag before it sends `That`, and there the two are the same. A rule that reads the characters beside the tag therefore drops it from both, and loses the second's text, or keeps it in both.
Waiting for the end was the attempt above. Even that cannot judge a reply that a limit cuts after `That`.

**Fix.** The reply's end tells the two apart, too late to remove the tag but not to fail. A reply that the model ends with its answer still open, after such a token, fails. A token straight after a quotation mark is a mention.

**Cost.** An answer with a remark after it fails. One that a limit cuts still has the tag.

**Test.** `TestATokenThatClosesAnAnswerBeforeMoreWordsIsContent`.
