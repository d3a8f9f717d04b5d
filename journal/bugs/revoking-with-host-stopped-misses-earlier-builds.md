# A donor that was revoked while no tracker answered was still served by nodes of 82c33128

**Fixed.**

**Found by** an outside test of forked catalogues.

**How it showed.** `invite --revoke KEY` succeeded while the trackers were stopped, and only said that older nodes need `ban ID`. They went on sending the donor slices.

**Cause.** [The command banned the donor](earlier-builds-serve-a-revoked-donor.md) only with an id that a tracker gave it.

**Fix.** `enrol --present` saves the whole ids in `operator/donors.json`, so the command can ban a donor with no tracker, or one that is away. If an enrolled key is not in that file and no tracker answers, it changes nothing, and asks to be run again or given `--leave-open`. At first it revoked before failing, but an outside test showed that no tracker then gives the id.

An earlier attempt failed whenever a tracker was silent. That broke scripts that follow the guide, and was undone.

**Cost.** A donor that is revoked with no tracker needs `ban --lift` as well as a new invite, even in a swarm with no older node. With no tracker, the command refuses a key that 82c33128 enrolled by id, or that was enrolled after a restored backup. If every tracker answers and every older node is offline, it still only says that such nodes need `ban ID`.

**Test.** `TestADonorThatIsRevokedBesideAnEarlierBuildIsBannedToo`, and the script of this name.
