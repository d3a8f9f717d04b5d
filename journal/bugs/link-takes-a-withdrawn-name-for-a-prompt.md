# `run LINK MODEL` took the name of a withdrawn model for a prompt, on a machine that had never used it

**Fixed.** It broke F12, since the command chatted with a model that the user did not name.

**Found by** an outside test of [the fix for names after a link](link-gives-another-models-reply.md).

**How it showed.** With no further text, the command exited 0 with the reply of the swarm's only remaining model to the other's name. It should have said that there is no such model.

**Cause.** A word after a link is a prompt unless this machine knows a model of that name. Here it knew none, so the command looked like `run LINK hello`.

**Fix.** From a swarm's first withdrawal on, its catalogue says `has_withdrawn`. In such a swarm, a lone word that could be a name is refused, with the names that are listed.

**Cost.** There, a prompt of one word needs the model's name before it. The catalogue has a new field, so earlier programs refuse to sign it after a withdrawal. A withdrawal that an earlier program signed is told from the operator's next change on.

**Test.** `TestALinkNeverTakesAWithdrawnModelsNameAloneForAPrompt`
