# A template that only asked `pad_token is defined` was refused

**Fixed.**

**Found by** a reading of the code, and then by a test.

**How it showed.** Every chat with it was refused. 82c33128 answered.

**Cause.** Templates were given only two of the special tokens. [An earlier fix](rare-constructs-change-the-prompt.md) made any use of the others an error, so that none was silently empty.

**Fix.** A template gets each of those tokens that the model's file names. The rest are undefined, as in transformers.

**Cost.** A file whose converter left a token out counts as having none.

**Test.** `TestATemplateGetsTheTokensThatItsFileNames`.
