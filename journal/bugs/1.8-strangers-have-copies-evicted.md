# Where nobody was enrolled, strangers with no disk had real copies deleted

**Fixed.**

**Found by** an outside test of what one member can do, which was then changed to enrol its donors.

**How it showed.** Twelve names on two addresses were counted, and honest donors evicted real copies down to one.

**Cause.** A proof shows that a peer can get the bytes, and not that it keeps them. An eviction trusted any three donors.

**Fix.** Nothing is evicted to make room until the operator says whom to trust, by enrolling donors or with `kestrel enrol --everyone`. The tracker only [undoes repairs that have become needless](restarts-fill-disks-for-good.md), on the word of donors that had the slice first. So nobody can have a copy evicted that was made before they claimed it. Enrolment by default was the other choice, but then no copy would count in a new swarm at all.

The rule is the tracker's, so it holds once the trackers have been upgraded, and not against one that lies. Two more things remain where nobody is enrolled, and no proof can mend them. Strangers are still counted, so fewer real copies of a new model may be made. And when an owner lowers `disk` or leaves, the one witness may be a stranger. `status` and SECURITY.md say so.

**Cost.** Where nobody is trusted, copies beyond the third fill only half of each disk, so that repairs and new models find room. If they still find none, they wait for more disk, even beside surplus copies. [That can happen](untrusted-surplus-blocks-repair.md) where an older Kestrel has filled the disks. The catalogue and `Status` each have a new field.

**Test.** `TestWhereNobodyIsTrustedLatecomersGetNoCopyEvicted`, `TestWhereNothingIsEvictedSurplusLeavesRoomForRepairsAndNewModels`, and the slow `TestDisklessNamesDoNotDeleteRealCopiesWhereNobodyIsEnrolled`.
