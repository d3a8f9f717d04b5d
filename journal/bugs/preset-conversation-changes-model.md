# A conversation through a preset silently went on with another model

**Fixed.**

**Found by** an outside test of every promise, with a record of clients' requests.

**How it showed.** A preset `qwen` stood for `qwen:Q4`, and the operator published a model named `qwen`. The conversation's next turn got 200 from the new model, and `qwen~VERSION` got 404.

**Cause.** A preset gave way to any model of its name, so the operator could change what a user's own name meant.

**Fix.** A preset keeps its name for as long as this machine knows its model, even as a withdrawn one. The other model is `NAME@VERSION`. See [what a name means](../what-a-name-means.md).

**Cost.** A preset that used to be hidden by a model now takes effect.

**Test.** `TestAPresetKeepsItsNameWhenAModelGetsIt`.
