# Where nobody is enrolled, repair can wait for room beside surplus copies

**Open.** [The tracker's reference](../../docs/contributing/tracker.md#placement) states it as a limit. No fix is possible that keeps real copies safe from strangers.

**Found by** an outside test of the fixes to copies and repair. It is the cost of [not deleting copies on strangers' word](1.8-strangers-have-copies-evicted.md).

**How it showed.** The disks are full of fourth and fifth copies, a donor dies, and some slices stay at two. `status` says `no room`.

**Cause.** Until the operator says whom to trust, no copy is evicted or moved. Honest witnesses and a stranger's names can send the very same messages, so [whatever frees the room in one swarm deletes a last real copy in another](../whom-to-trust.md).

**What is left.** A repair, or a new model, waits if its copies do not fit in the *free* room of donors that lack them. These are the ways into that state. Each page says what was tried.

| way in | what avoids it |
|---|---|
| restarts [of donors](restarts-fill-disks-for-good.md), [or of the tracker too](forgotten-repairs-fill-disks.md), leave fourth copies | room for four copies, which `status` and `publish` ask for; and for one more for each further holder that is away at the same time |
| [spare copies fill half of each disk before a larger model is published](spare-copies-starve-second-model.md) | the disk that `publish` asks for |
| [several small donors die, and the only room is on a large one](big-donor-pins-fourth-copies.md) | a second donor with room |
| [a lying tracker orders needless copies](lying-tracker-wastes-room.md) | listing only trusted trackers |
| the copies fit only by a perfect packing, and slices differ in size, or have lost two copies and cannot wait for a slow donor | a little slack; [for equal slices and prompt donors, no drawn swarm is left short any longer](../room-without-trust.md) |

To save the last room, [a slice may also go without a copy on a donor that can be dialled](tight-swarm-gets-no-dialable-copy.md).

**Meanwhile.** Run `kestrel enrol --present`. More disk helps too, and `kestrel status` says how much.

**Test.** `TestOldSurplusMakesWayForARepairOnceTheOperatorVouches` and `TestWhereNobodyIsTrustedARepairThatFitsIsFinished`.
