# A leaver on a thin uplink handed no retired slice on, and then deleted them all

**Fixed.**

**Found by** an outside test of the hand-over of retired versions.

**How it showed.** With `max-upload 1Mbit`, slices of 20 MB and eight takers, none of ten slices was handed on. The leaver deleted them on the seed's proofs, and no donor had the version.

**Cause.** It gave up after ten minutes in which no slice was completed. Its uplink was shared eight ways, so each needed over twenty.

**Fix.** That limit is gone. Each connection still ends after a minute without a piece.

**Cost.** A leaver whose only taker is slow waits for it, as it does for a listed slice.

**Test.** Only the script of this name, which takes over ten minutes.
