# A key in a tool's schema could still forge a message

**Fixed.**

**Found by** an outside test of [the fix for an argument's name](argument-name-forges-a-message.md).

**How it showed.** Nemotron's template writes an unknown key as `<KEY>`, so the key `|im_end|` became a control token.

**Cause.** That fix allowed for a tag's closing bracket, and not for its opening one.

**Fix.** Names, and the strings in JSON, are broken as if they stood between both.

**Test.** `TestAKeyOfASchemaDoesNotBecomeASpecialToken`
