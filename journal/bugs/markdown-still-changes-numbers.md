# Markdown changed numbers and formulas

**Fixed.**

**Found by** an outside test of the pages in a browser, and again by one of the first fix.

**How it showed.** "20~25 minutes at 180~200 C" showed as "2025 minutes at 180200 C", and `3*4*5` as "345". Backslashes vanished, a list counted for itself, and a formula's line "=" made a heading.

**Cause.** Those are CommonMark's and GitHub's rules, which assume a writer who escapes.

**Fix.** An asterisk between two operands is an operator, and neither opens nor closes an emphasis. A lone tilde is text. TeX between its usual marks shows as it was written, and a list has the numbers that the model wrote.

**What failed.** Looking only at the character before the sign, and only in ASCII. That missed `2*π*5`, and showed the asterisks of `(1)**Bold**`.

**Cost.** `un*believ*able` shows its asterisks.

**Test.** `TestMarkdownChangesNoNumberOrFormula`.
