# Where nobody is enrolled, a lying tracker can fill the disks with needless copies

**Not fixed.** It is one way into [the open bug of surplus copies](untrusted-surplus-blocks-repair.md), which says what is left.

**Found by** a review of [the fix for a second tracker](second-tracker-fills-disks-and-stops-repair.md).

**How it showed.** In a test, a donor took a fourth copy into the second half of its disk, because the tracker that it followed called that a repair. [Such copies stay](untrusted-surplus-blocks-repair.md), so later repairs can lack room, even when the liar has gone.

**Cause.** A donor cannot see the whole swarm, so it obeys the tracker that it follows. Any other tracker can also send many donors for one slice while that really lacks a copy, or while its holders are out of their reach. And the followed tracker can keep another's repairs out of the second half of each disk, if names of its own can prove the slices.

**Fix.** Checking every order as those of other trackers are checked would not end it. The liar need only wait for a slice that lacks a copy, as all of a new model's do, and send every donor for it at once. The check would also stop honest repairs of slices whose three files do not count as three copies. Needing two trackers to agree would let either stop all repair.

**Tried.** We put the leader's repairs through that check, in a dozen lines. The donor then declined this page's order, and the other tests of the tracker and its client passed.
But that is only because the test's liar answers lookups truthfully. The check asks the leader who the holders are, and obeys if it names fewer than three. It would have hidden the bug, and added up to 6 s to honest repairs, so it was not kept.

**Meanwhile.** List only trackers that you trust. Enrol your donors, and the needless copies make way.

**Test.** `TestALyingLeaderFillsNoDiskWithNeedlessCopies`, which is expected to fail.
