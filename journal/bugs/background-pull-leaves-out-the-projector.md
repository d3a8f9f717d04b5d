# A model that was pulled in the background could not see pictures offline

**Fixed.**

**Found by** an outside test that followed the manual.

**How it showed.** `list` showed the model as complete and kept, and its projector at 0%. `rm` of a model also left its projector behind, still kept.

**Cause.** Only the command `pull --all` knew that a model has a second part.

**Fix.** `partsOf` says what a version needs, from its own manifest, and both pulls and the preload use it. It takes only a model whose architecture is a projector's. `rm` removes a projector with the last version that names it, and no sooner.

**Cost.** `import --copy` fetches no projector, since it may be offline. It says which pull does.

**Test.** `TestWhateverFetchesAllOfAModelFetchesItsProjector`, `TestAProjectorGoesWithTheLastModelThatNeedsIt`, `TestAPullFetchesNoModelThatIsOnlyCalledAProjector`
