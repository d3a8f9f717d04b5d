# `serve --file` silently ignored presets

**Fixed.**

**Found by** an outside test of the manual, followed to the letter.

**How it showed.** A request for a model with a preset got status 200 and no system message. One for a preset's own name got 404.

**Cause.** Only the swarm's backend was wrapped in the presets.

**Fix.** `presets.Offer` wraps any backend, and both use it. See [what a name means](../what-a-name-means.md).

**Cost.** None.

**Test.** `TestServeFileTakesPresets`.
