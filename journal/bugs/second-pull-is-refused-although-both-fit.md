# A second pull was now and then refused, although both fitted

**Fixed.**

**Found by** `TestTwoPullsThatJustFitRunTogether`, which failed once in CI on a busy machine, and once in 240 repeats.

**How it showed.** The second pull failed with `no room on this disk`, in a cache of exactly both models' size.

**Cause.** Its room was the cap, less what the first pull had yet to store, less what was kept. Those two were read one after the other, so a slice that arrived in between was subtracted twice. Slices that both models share were counted twice too.

**Fix.** A reservation is a set of slices. The room is worked out from the other pulls' sets, whichever of their slices have arrived, so no number in it moves as they go on.

**What was tried.** Reading the two numbers in the other order would only have counted such a slice not at all, and admitted pulls that do not fit.

**Cost.** A reservation makes a map of the other pulls' slices.

**Test.** `TestASliceThatArrivesDuringAReservationIsCountedOnce` reserves again and again while slices arrive. The first test is unchanged.
