# A tool with `"required": true` was refused by the templates of gpt-oss and Gemma 4

**Fixed.**

**Found by** an outside test of [our own Jinja](../own-jinja.md), which had caused it.

**How it showed.** A request that had been answered got a 400. That spelling is from draft 3 of JSON Schema.

**Cause.** The template looks for a name in `true`. Python raises an error there, and so did we, but the old library went on. Our one odd schema for comparing the two had no such value.

**Fix.** A boolean or a number has no items. We then gave both renderers 17,424 pairs of a real template and a schema with one keyword of the wrong type. That showed one more case, `dictsort` of what is no dictionary. None that rendered before is refused now.

**Cost.** None.

**Test.** `TestATemplateGoesOnPastAValueThatItDidNotExpect`, and the script `required-flag-fails-the-template`.
