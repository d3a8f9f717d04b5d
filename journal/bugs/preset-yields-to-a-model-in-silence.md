# A preset was silently ignored once the swarm had a model of its name

**Fixed.**

**Found by** an outside test of the clients' APIs.

**How it showed.** The operator published a model under the name of a user's preset. Requests got status 200 from that model, without the preset's system prompt, while `kestrel preset` still listed it.

**Cause.** A preset gave way to any model of its name, so the operator could change what a user's own name meant.

**Fix.** A preset keeps its name for as long as this machine knows its model, even as a withdrawn one. The other model is `NAME@VERSION`. See [what a name means](../what-a-name-means.md).

**Cost.** A preset that used to be hidden by a model now takes effect.

**Test.** `TestAPresetKeepsItsNameWhenAModelGetsIt`.
