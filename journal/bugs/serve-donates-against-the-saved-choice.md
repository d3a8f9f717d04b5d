# A `serve` that began to donate ignored the saved `only`, `except` and `mirror`

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** With `except b` saved, it took copies of `b` within seconds.

**Cause.** Only `donate` declares those settings, and the restart as a donor declared just `disk`.

**Fix.** The restart declares and loads all of them.

**Cost.** None.

**Test.** `TestAServeThatBeginsToDonateTakesTheSavedChoice`.
