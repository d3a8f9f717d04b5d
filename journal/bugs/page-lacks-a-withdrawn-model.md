# The chat page did not offer a withdrawn model that was on the disk

**Fixed.**

**Found by** a reading of the code, and shown by a test in a browser.

**How it showed.** The model could not be chosen for a new conversation, although the APIs listed it and it still worked.

**Cause.** The page offered only the catalogue's models.

**Fix.** It also offers the withdrawn models that have slices on the machine, as the APIs do. While one is selected, it says that it is withdrawn, and no longer shows another model's map.

**Test.** `TestThePageOffersAWithdrawnModelThatIsOnTheDisk`
