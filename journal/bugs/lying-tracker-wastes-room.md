# Where nobody is enrolled, a lying tracker can fill the disks with needless copies

**Open.** One way in has been closed.

**Found by** a review of [the fix for a second tracker](second-tracker-fills-disks-and-stops-repair.md).

**How it showed.** In a test, a donor took a fourth copy into the second half of its disk, because the tracker that it followed called that a repair. [Such copies stay](untrusted-surplus-blocks-repair.md), so later repairs can lack room, even when the liar has gone.

**Cause.** A donor cannot see the whole swarm, so it obeys the tracker that it follows. Any other tracker can also send many donors for one slice while that really lacks a copy, or while its holders are out of their reach. And the followed tracker can keep another's repairs out of the second half of each disk, if names of its own can prove the slices.

**Fix.** Checking every order as those of other trackers are checked would not end it. The liar need only wait for a slice that lacks a copy, as all of a new model's do, and send every donor for it at once. The check would also stop honest repairs of slices whose three files do not count as three copies. Needing two trackers to agree would let either stop all repair.

**Meanwhile.** List only trackers that you trust. Enrol your donors, or run `kestrel enrol --everyone`, and the needless copies make way.

**Test.** `TestALyingLeaderFillsNoDiskWithNeedlessCopies`, which is expected to fail.
