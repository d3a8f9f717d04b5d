# A stop string was not seen in white space at the edge of the content

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** With a blank line as the stop, a call after the blank line was still made, and a model that wrote only line breaks ran to its limit. A stop that begins with a line break was missed right after the reasoning.

**Cause.** Stop strings were looked for only in what the parser had passed on, and it trims that white space.

**Fix.** They are also looked for in the white space that the parser holds back, and may begin in what it has trimmed. The first four bytes of white space before the content never stop a reply by themselves, since models put them around their reasoning.

**Test.** `TestAStopStringIsSeenInWhiteSpaceThatIsTrimmed`
