# Where nobody is enrolled, repair can wait for room beside surplus copies

**Open.** [The tracker's reference](../../docs/contributing/tracker.md#placement) states it as a limit. No fix is possible that keeps real copies safe from strangers.

**Found by** an outside test of the fixes to copies and repair. It is the cost of [not deleting copies on strangers' word](1.8-strangers-have-copies-evicted.md).

**How it showed.** The disks are full of fourth and fifth copies, a donor dies, and some slices stay at two. `status` says `no room`.

**Cause.** Until the operator says whom to trust, no copy is evicted or moved. Spare copies may have been made by an older Kestrel, [by restarts](restarts-fill-disks-for-good.md), [before a larger model was published](spare-copies-starve-second-model.md), or [on a large donor](big-donor-pins-fourth-copies.md).

Where the missing copies only just fit, a repair can also use the room badly. In a storm with seed 270331, on b70aa7c7, all of them fitted with 0.4 MB to spare, and two slices stayed at two copies.
The last room probably lay with donors that already held those slices, since `worth` in `placement/taker.go` does not look ahead; that was inferred, and not seen on the disks. The storm's check stays as it is.
It showed again with seed 3 and five chatters, on 637709e3, with 0.2 MB to spare. Three slices stayed at two copies, all on the same two donors, which agrees with that guess. `status` called them queued, and said that no disk was lacking.
Repairs now [look ahead](../room-without-trust.md), which has cut such cases from 86 to 9 in 12,000 drawn swarms.

**Fix.** Honest witnesses and a stranger's names can send the very same messages, so [whatever frees the room in one swarm deletes a last real copy in another](../whom-to-trust.md). `status` now counts only the room that a repair can use when it says how much disk is lacking, and names both remedies.

**Meanwhile.** Run `kestrel enrol --present`. More disk helps too, and `kestrel status` says how much.

**Test.** `TestOldSurplusMakesWayForARepairOnceTheOperatorVouches` and `TestWhereNobodyIsTrustedARepairThatFitsIsFinished`.
