# A streamed Anthropic reply of text, thinking and more text came back changed

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** The model was shown its reply with one more line feed, and Kestrel recognised only the reply's opening.

**Cause.** Every two blocks of text were joined with a line feed, although the parts of one reply already have their own break.

**Fix.** The assistant's texts are joined as they are if the second begins with a paragraph break. The Responses API has the same rule.

**Test.** `TestAReplyThatWasStreamedInPartsComesBackAsItWas`
