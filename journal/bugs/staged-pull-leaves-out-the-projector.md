# `pull --all` of a staged version fetched no projector

**Fixed.**

**Found by** an outside test that read the code behind the promises.

**How it showed.** The version was shown as kept, but could not see offline after its release.

**Cause.** The command found the projector in the catalogue's facts, which it was given only for a released version.

**Fix.** `partsOf` says what a version needs, from its own manifest, and both pulls and the preload use it. It takes only a model whose architecture is a projector's. `rm` removes a projector with the last version that names it, and no sooner.

**Cost.** None.

**Test.** `TestWhateverFetchesAllOfAModelFetchesItsProjector`, `TestAProjectorGoesWithTheLastModelThatNeedsIt`, `TestAPullFetchesNoModelThatIsOnlyCalledAProjector`
