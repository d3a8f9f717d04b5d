# `pull --all` succeeded with half of a model if `rm` ran meanwhile

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** It exited 0 at 54.5%.

**Cause.** `rm` deleted what the pull had fetched, and the pull never checked at its end.

**Fix.** `rm` refuses weights that a pull, a copy or an export is using, and a pull checks at its end.

**Test.** `TestAModelIsNotRemovedUnderItsPull`.
