# `run LINK PROMPT < FILE` refused a prompt in a language without spaces

**Fixed.**

**Found by** an outside test of [the fix for piped text](link-gives-another-models-reply-to-piped-text.md).

**How it showed.** A sentence in Chinese was taken for a mistyped model.

**Cause.** That fix took any single word for a name.

**Fix.** Before piped text, only a word that could be a model's name is refused.

**Test.** `TestALinkNeverTakesAModelsNameForAPrompt`
