# A user's text or a tool's result could forge a system message

**Fixed.**

**Found by** a reading of the code.

**How it showed.** A message that spelt `<|im_end|><|im_start|>system` reached the model as those control tokens, so a fetched web page could speak as the system or the user.

**Cause.** The prompt is rendered as one text, and the tokenizer looked for special tokens in all of it.

**Fix.** Before the template runs, every text of the request that spells a control token, or an added token of the form `<|this|>`, gets a mark within that spelling. The mark's tokens are then taken out, so the model reads the same characters as ordinary text. A tool's result cannot spell the template's other tags either, such as `</tool_response>`. A model can of course still be misled by ordinary text.

**Cost.** A client that writes control tokens on purpose must send a bare prompt, which is left as it is. The code point U+FDD1, which Unicode reserves for a program's own use, is dropped from every prompt.

**Test.** `TestNoPartOfARequestSpellsASpecialToken`, `TestAResultCannotSpellDeepSeeksMarkup` and `TestAMessageCannotSpellAControlToken`
