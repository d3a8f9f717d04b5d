# Where nobody was enrolled, strangers with no disk had real copies deleted

**Fixed.**

**Found by** an outside test of what one member can do, which was then changed to enrol its donors.

**How it showed.** Twelve names on two addresses were counted, and honest donors evicted real copies down to one.

**Cause.** A proof shows that a peer can get the bytes, and not that it keeps them. An eviction trusted any three donors.

**Fix.** Nothing is evicted or moved until the operator says whom to trust, by enrolling donors or with `kestrel enrol --everyone`. [No milder rule is safe](../whom-to-trust.md).

Trackers keep the rule, and [so do donors](lying-tracker-evicts-last-copies.md) once the operator has signed with this version. Strangers are still counted, so fewer real copies of a new model may be made. And [a stranger can be the witness](stranger-witnesses-an-owners-deletion.md) when an owner lowers `disk` or leaves.

**Cost.** Where nobody is trusted, copies beyond the third fill only half of each disk, and [repair needs free room](untrusted-surplus-blocks-repair.md). The catalogue and `Status` each have a new field.

**Test.** `TestWhereNobodyIsTrustedLatecomersGetNoCopyEvicted`, `TestWhereNothingIsEvictedSurplusLeavesRoomForRepairsAndNewModels`, and the slow `TestDisklessNamesDoNotDeleteRealCopiesWhereNobodyIsEnrolled`.
