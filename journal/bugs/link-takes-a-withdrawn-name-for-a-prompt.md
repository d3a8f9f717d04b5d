# `run LINK MODEL` takes the name of a withdrawn model for a prompt, on a machine that has never used it

**Open.** It breaks F12, since the command chats with a model that the user did not name.

**Found by** an outside test of [the fix for names after a link](link-gives-another-models-reply.md).

**How it showed.** With no further text, the command exited 0 with the reply of the swarm's only remaining model to the other's name. It should have said that there is no such model.

**Cause.** A word after a link is a prompt unless this machine knows a model of that name. Here it knows none, so the command looks like `run LINK hello`.

**Fix.** There is none yet, and none has been tried. Refusing every lone word that could be a name would refuse `run LINK hello` too. To tell the two apart, a newcomer would have to learn the names of all withdrawn models.

**Meanwhile.** Give the prompt after the model's name, as in `kestrel run LINK MODEL PROMPT`. An unknown name is then refused.

**Test.** `TestALinkNeverTakesAWithdrawnModelsNameAloneForAPrompt`, which is expected to fail.
