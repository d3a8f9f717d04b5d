# A restored server served a revoked member, although it had heard of the revocation

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After a move by the guide from an older backup, the member pulled the whole model.

**Cause.** `trackers --add` had forked the catalogue, and admission looked only at the server's own.

**Fix.** Trackers and seeds also refuse whom a rival has revoked or banned. See [when a catalogue counts as the newest](../when-a-catalogue-is-confirmed.md).

**Cost.** None.

**Test.** `TestAServerHeedsWhatARivalHasRetiredOrRevokedUntilItCatchesUp`, `TestARivalSuspendsOnlyWhatItHasChangedSinceTheFork`, and the script `restored-server-readmits-whom-it-knows-is-revoked`.
