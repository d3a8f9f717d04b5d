# Moving only the tracker signed in a false address for the seed

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** With the tracker down, a newcomer could not reach the seed, which had stayed where it was.

**Cause.** A first fix moved every seed with the tracker that it was beside.

**Fix.** The seed signs a new address itself, and only if it has moved. See [the related bug](moved-server-keeps-old-seed-address.md).

**Test.** `TestASeedIsListedBesideAMovedTrackerOnlyIfItMovesToo`.
