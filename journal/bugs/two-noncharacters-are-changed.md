# A model's U+FDD2 came as U+FFFD, and a user's U+FDD1 never reached the model

**Fixed.**

**Found by** an outside test of answers.

**How it showed.** A tool would have saved other text than the model wrote, and a message with U+FDD1 had as many tokens as one without.

**Cause.** Both are our own marks: one breaks a tag in a prompt, and the other marks a real token in a reply. We had assumed that no text has them, but a file of Unicode tests does.

**Fix.** Each is escaped where it enters. A request's U+FDD1 is doubled, and the tokenizer keeps one of each pair. Doubling would not do for U+FDD2, since the second would still stand before a spelled tag, and make it a token. So the parser holds it as two other noncharacters, and restores it on the way out.

**Cost.** None.

**Test.** `TestTheNoncharactersThatServeAsMarksPassBothWays`, `TestAModelCannotSpellTheMarkOfAToken`, and the script `two-noncharacters-are-changed`.
