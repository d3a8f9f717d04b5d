# One model's file on a drive that hung stopped the seed from serving every other model

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** Two peers asked for that model, and a chat with another then failed with `no reachable holder`.

**Cause.** All models shared two places for reads, which the two hung ones kept for good.

**Fix.** That of [the hung drive](hung-drive-freezes-the-seed.md). A peer whose own request has hung still gets nothing else on that connection.

**Test.** `TestOriginGoesOnBesideADriveThatHangs`.
