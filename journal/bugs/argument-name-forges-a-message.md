# The name of an earlier call's argument could still forge a system message

**Fixed.**

**Found by** an outside test of [the fix for forged control tokens](message-forges-control-tokens.md).

**How it showed.** Qwen3.5's template writes `<parameter=NAME>`, so the name `<|im_end|` became a control token.

**Cause.** Only whole spellings were broken, and the template supplied the last character.

**Fix.** Names, and the strings in JSON, are broken as if a `>` followed them.

**Test.** `TestATemplatesTagDoesNotCompleteASpecialToken`
