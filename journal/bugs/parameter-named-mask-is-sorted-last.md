# Gemma 4 was shown a parameter named `mask` in another place than in Python

**Fixed.**

**Found by** an outside test of clients and templates.

**How it showed.** With `<mask>` as a control token, a tool's parameters came in the wrong order.

**Cause.** Brackets would make that name a token, so it gets [a break](template-completes-a-control-token.md), and `dictsort` compared the break too.

**Fix.** The interpreter orders texts as if they had no breaks.

**Cost.** None. A template that compares a name with the very word `mask`, or takes its length, still sees the break.

**Test.** `TestANameThatBracketsWouldMakeATokenKeepsItsPlaceInOrder`.
