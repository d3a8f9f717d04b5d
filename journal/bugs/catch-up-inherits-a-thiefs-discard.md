# `catch-up` could take a thief's `discard` unseen

**Fixed.**

**Found by** a review of `kestrel discard`.

**How it showed.** `catch-up --dry-run` showed no change for a catalogue that gave up the last copies of the retired models. A forged catalogue could also name the operator's next version as that of a discard. The discard then held after `catch-up --keep mine`, or after the next `withdraw`.

**Cause.** The dry run did not know the field. A draft and a join both began with the other catalogue's value, and kept it if it matched their own version.

**Fix.** The dry run shows a discard. A draft and a join begin with none, so that one holds only where the operator's command sets or renews it.

**Test.** `TestADryRunShowsADiscard`, `TestNoCatalogueInheritsADiscardThatWasSignedForIt`.
