# Revoking a donor that `enrol --present` had enrolled did not shut it out

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `invite --revoke KEY` succeeded, and the donor stayed connected.

**Cause.** Nodes checked only the ticket of the peer's invite, and never the key that stands for its id.

**Fix.** The catalogue lists such keys in `revoked_donors`, and nodes refuse those ids. Checking the list of all revoked keys was rejected: `rotate-key --stolen-folder` has put every such donor there, and an upgrade would have shut them all out.

**Cost.** Nodes of 82c33128 ignore the field, and [need a ban](earlier-builds-serve-a-revoked-donor.md). Its owner can return under a new id, which does not count, and the command says so.

**Test.** `TestADonorWhoseIDIsRevokedIsOutForGood`, and the script `revoked-present-donor-stays-in`.
