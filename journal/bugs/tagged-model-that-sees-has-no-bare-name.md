# `run NAME` failed for a tagged model that sees, and offered its projector

**Fixed.**

**Found by** an outside test of the clients' APIs.

**How it showed.** With `v:Q8_0` published with `--mmproj`, `run v` said `choose one of v:Q8_0-mmproj, v:Q8_0`.

**Cause.** The projector's name looks like another tag.

**Fix.** Projectors are left out of the choice of a tag, and of the best fits.

**Cost.** None.

**Test.** `TestAProjectorIsNoTagOfItsModel`.
