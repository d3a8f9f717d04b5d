# Two small donors in other networks stopped all eviction in a swarm that was all in one

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** A second model stayed at one copy for good, beside 77 slices with five or six files.

**Cause.** Once donors span three networks, only two witnesses were taken from one, so a slice whose files were all in one could never give one up.

**Fix.** Any number of witnesses may come from the evicting donor's own network, since its copy does not count there if three others are left. [A last-resort third copy](small-donors-stop-third-copies.md) may have room made for it too.

**Test.** `TestSurplusInOneNetworkMakesRoomBesideTwoTinyOthers`.
