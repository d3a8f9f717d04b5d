# A background pull could be forgotten

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** It was suspected after a kill. A test then showed that the goal was not yet on the disk when the command returned, and that a lost manifest ended it.

**Cause.** The goal was saved later, by another goroutine, and a model whose manifest was absent counted as withdrawn.

**Fix.** The goal is saved before the command returns. It ends only when a catalogue leaves the version out, and a lost manifest is fetched again.

**Test.** `TestBackgroundPullsMustFitTogetherAndSurviveAKill`, `TestABackgroundPullOutlivesItsManifest`.
