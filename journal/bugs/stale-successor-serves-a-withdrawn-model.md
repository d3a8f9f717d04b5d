# A successor that had been away served a withdrawn model

**Fixed.** With `--force`, or if every donor that answers is stale too, it lasts until the successor's donor meets one that knows better.

**Found by** [an outside check](../outside-check-7.md).

**How it showed.** Newcomers with the successor's invite got a model that the operator had withdrawn.

**Cause.** The takeover asked only trackers and seeds, and went on if none answered. Donors refused the result, and so never reached the new tracker.

**Fix.** [It asks the donors too](../every-start-is-a-restore.md), and stops if nobody answers. A donor that refuses a catalogue tells the trackers which only that one lists.

**Test.** `TestASuccessorThatWasAwayAsksTheDonorsWhenTheServerIsGone`, `TestASuccessorWhomNobodyAnswersStopsUnlessForcedAndThenHearsWhatItLacks`.
