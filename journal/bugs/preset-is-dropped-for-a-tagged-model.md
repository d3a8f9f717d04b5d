# A preset was silently ignored when the model's name had a tag

**Fixed.**

**Found by** an outside test of the manual, followed to the letter.

**How it showed.** With `qwen3:Q4_K_M` in the swarm and a preset `qwen3`, `run qwen3` said which tag it used, and answered with no system message.

**Cause.** `run` completed the tag and began again with the tagged name, which has no preset.

**Fix.** The preset is resolved first, and stays when the tag is completed. Its context counts for every tag of that name. `show` and `stop` take names the same way. See [what a name means](../what-a-name-means.md).

**Cost.** None.

**Test.** `TestABareNameKeepsItsPresetAndWaitsForNoTracker`.
