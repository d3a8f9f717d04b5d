# `pull` and `export` took the model that a preset hides from `run`

**Fixed.**

**Found by** an outside test of the fix that lets a preset keep its name.

**How it showed.** With a preset `helper` for `m`, and a published model `helper`, `pull --all helper` kept the published one and exited 0. `run helper` then failed offline.

**Cause.** That fix changed what the name means to `run`, and these commands took no presets.

**Fix.** `pull`, `export` and `import` resolve a preset too. They guess no tag, and [`rm` refuses a preset's name](rm-deletes-another-model-than-export-wrote.md).

**Cost.** None.

**Test.** `TestPullKeepsTheModelThatRunMeans`.
