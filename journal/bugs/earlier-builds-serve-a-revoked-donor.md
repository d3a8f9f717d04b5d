# Nodes of an earlier build went on serving a donor that was revoked by its id

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** A donor from `enrol --present` was revoked, while a second tracker and another donor ran 82c33128. It still fetched slices from them.

**Cause.** The revocation is in [a field that those builds ignore](revoked-present-donor-stays-in.md). They obey only a ban.

**Fix.** The command asks each tracker which versions it and its peers run. If any is that old, it bans the donor first, and says how to lift the ban. If the donor is away, and [its whole id was not saved](revoking-with-host-stopped-misses-earlier-builds.md), the command revokes it, fails, and names the remedies. It bans the donor too if only some trackers answer.

Always banning was rejected, since a ban [keeps the donor out after a new invite](revoked-donor-cannot-return-with-a-new-invite.md). So was a ban that a new invite overrides: the tracker would count copies that the older nodes refuse to fetch.

**Cost.** In a mixed swarm, the donor needs `ban --lift` as well as a new invite. If every older node is offline at that moment, the command only says that such nodes need `ban ID`.

**Test.** `TestADonorThatIsRevokedBesideAnEarlierBuildIsBannedToo`, and the script `earlier-builds-serve-a-revoked-donor`.
