# `run LINK MODEL < FILE` gave another model's reply if MODEL had been withdrawn

**Fixed.**

**Found by** an outside test of [the fix for names after a link](link-gives-another-models-reply.md).

**How it showed.** The command exited 0, with the reply of the swarm's only model to the other's name and the piped text.

**Cause.** That fix counted only arguments as text after an unknown first word.

**Fix.** Piped text counts too, unless the word ends with a colon, as in `Summarise:`.

**Cost.** After a link, any other prompt of one word needs the model's name if text is piped in.

**Test.** `TestALinkNeverTakesAModelsNameForAPrompt`
