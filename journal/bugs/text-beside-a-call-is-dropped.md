# gpt-oss was not shown the text beside an earlier call, nor an enum's null

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** What the assistant had said before a call was missing from the prompt once a later answer existed. A null in a tool's `enum` was shown as an empty string.

**Cause.** That text was passed as reasoning, which the template drops after an answer. The template library joins a null as nothing, where Python writes `None`.

**Fix.** If an answer has followed, the text is a message of its own. A list's nulls and fractions are spelled as in Python before it is joined.

**Test.** `TestTheTextBesideACallOutlastsALaterAnswer`, `TestAListIsJoinedAsInPython`
