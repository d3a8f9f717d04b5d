# Donors that were not enrolled deleted a withdrawn model's last copies to make spare copies

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** 68 of the withdrawn model's 90 slices were lost, for a model that had its three counted copies throughout.

**Cause.** The first three copies among the uncounted donors were treated as promised ones.

**Fix.** Only a copy that will count may displace a retired model.

**Test.** `TestCopiesThatDoNotCountDisplaceNoRetiredModel`.
