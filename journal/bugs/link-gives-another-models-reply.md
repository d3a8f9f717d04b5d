# `run LINK MODEL PROMPT` gave the first model's reply if this machine had not heard of MODEL

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The operator had published a second model, and the share was then switched off. The command exited 0, with the first model's reply to the second's name and the prompt.

**Cause.** If the list of models had only one, an unknown first word was taken for the start of the prompt, even if that list was an old one.

**Fix.** An unknown first word is refused if more arguments follow it, or if it could be a name and no tracker has confirmed the list.

**Cost.** After a link, a prompt of several words needs quotation marks or a model's name before it. A prompt of one word needs the name while no tracker answers.

**Test.** `TestALinkNeverTakesAModelsNameForAPrompt`
