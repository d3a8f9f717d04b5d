# Many changes that no tracker confirmed split a swarm that was never restored

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** A donor left after 135 of 270 bans. It then refused the newest catalogue, and the next command spoke of a stolen key.

**Cause.** Its catalogue had been [dropped from the middle of the ancestors](../ancestors-reach-the-last-agreement.md), and so passed for a stranger's.

**Fix.** Those stamps move to a second list. Assuming descent for the gap was rejected, since a real fork can lie there too.

**Cost.** A catalogue has up to 55 kB more while so many changes are unconfirmed.

**Test.** `TestEveryUnconfirmedCatalogueIsFollowedByTheLatest`, and the script `many-unconfirmed-changes-split-the-swarm`.
