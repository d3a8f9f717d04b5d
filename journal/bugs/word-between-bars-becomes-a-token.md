# A plain word became a control token if the template put it between `<|` and `|>`

**Fixed.**

**Found by** a reading of the code, and then by a test.

**How it showed.** With a made-up template, the message `system` reached the model as `<|system|>`.

**Cause.** [Plain words were broken](template-completes-a-control-token.md) only if one character on each side made them a token.

**Fix.** If a template has a bar and a bracket outside any whole tag, the words of its barred tokens are broken too. Other templates are left alone, since they may compare a schema's keys with such words.

**Cost.** A template that supplies a part of the word, as in `<|im_{{ text }}|>`, can still make a token.

**Test.** `TestAPlainWordBetweenATemplatesBarsIsNoToken`.
