# A donor that is revoked while no tracker answers is still served by nodes of 82c33128

**Open.**

**Found by** an outside test of forked catalogues.

**How it shows.** `invite --revoke KEY` succeeds while the trackers are stopped, and says that older nodes need `ban ID`. Without that, they go on sending the donor slices. Its copies do not count.

**Cause.** [The command bans the donor](earlier-builds-serve-a-revoked-donor.md) only with an id that a tracker gives it.

**What was tried.** The command failed whenever a tracker was silent. That called a revocation a failure in every swarm that has no older node, broke scripts that follow the guide, and was undone.

**Test.** The script `revoking-with-host-stopped-misses-earlier-builds`.
