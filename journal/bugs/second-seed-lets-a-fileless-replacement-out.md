# With a second seed, or after a restore, a replacement that nobody has ends all chats with the model

**Open.** Put the new file back, or publish the earlier one again.

**Found by** an outside test of upgrades.

**How it showed.** The replacement was published while `host` was stopped, and its drive was away at the next start. Chats failed with `no reachable holder`, beside three copies of the earlier version.

**Cause.** A seed holds a version back only if it is the only seed, and its folder is no copy. Otherwise the version may have gone out another way.

**Fix.** None was built. Holding it back whenever no tracker lists it is what once [undid a replacement](second-seed-undoes-a-replacement.md), which is a wrong answer where this is an outage. Announcing nothing until a tracker is sure needs a tracker that can become sure without its seed's catalogue, and a restored one has no other.

**Test.** `TestAReplacementWaitsForItsFileBesideASecondSeed`, which is expected to fail, and the script `second-seed-lets-a-fileless-replacement-out`.
