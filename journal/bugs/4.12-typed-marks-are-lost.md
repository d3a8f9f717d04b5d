# Typed Hindi, Thai or Persian reached the model with its marks torn off

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Vowel signs and tone marks were heaped at the end of the message. In a long burst of Chinese, one character was lost.

**Cause.** The line editor moved its cursor by a character's width on the screen, and dropped a character that was split between two reads.

**Fix.** We insert typed text ourselves, and give the editor only whole characters.

**Cost.** The editor's input is reached by `go:linkname`, so a new version of that library must be checked against the test.

**Test.** `TestTypedMarksStayWithTheirLetters`
