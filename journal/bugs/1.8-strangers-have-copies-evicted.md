# Where nobody was enrolled, strangers with no disk had real copies deleted

**Fixed.**

**Found by** an outside test of what one member can do, which was then changed to enrol its donors.

**How it showed.** Twelve names on two addresses were counted, and honest donors evicted real copies down to one.

**Cause.** A proof shows that a peer can get the bytes, and not that it keeps them. An eviction trusted any three donors.

**Fix.** Nothing is evicted until the operator says whom to trust, by enrolling donors or with `kestrel enrol --everyone`. The tracker orders no eviction, and each donor refuses one by its own signed catalogue. Enrolment by default was the other choice, but then no copy would count in a new swarm at all.

Two things remain where nobody is enrolled, and no proof can mend them. Strangers are still counted, so fewer real copies of a new model may be made. And when an owner lowers `disk` or leaves, the one witness may be a stranger. `status` and SECURITY.md say so.

**Cost.** Where nobody is trusted, copies beyond the third fill only half of each disk, so that repairs and new models find room. If they still find none, they wait for more disk, even beside surplus copies. That includes a swarm whose disks an older Kestrel has filled. The catalogue and `Status` each have a new field.

**Test.** `TestNothingIsEvictedUntilTheOperatorSaysWhomToTrust`, `TestWhereNothingIsEvictedSurplusLeavesRoomForRepairsAndNewModels`, and the slow `TestDisklessNamesDoNotDeleteRealCopiesWhereNobodyIsEnrolled`.
