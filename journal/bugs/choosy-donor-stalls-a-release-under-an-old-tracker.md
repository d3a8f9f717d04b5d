# Under a tracker of 56a64e4b, one donor with `--only` keeps another model's new version short of copies for ten minutes

**Open.**

**Found by** an outside test.

**Class.** Broken promise.

**Promise.** D6 and D18, by which a replaced version makes way for three copies of the new one; CHANGELOG.md, "nodes can be upgraded in any order". That says only that such a tracker "orders little from such a donor".

**Trigger.** Plain use. The operator has not upgraded. One roomy donor has `--only a`, and the operator replaces `b`.

**How it shows.** 3 of 3 runs. Over 650 of 802 slices stayed at two copies, "queued", with no orders. In a longer watch that ended after 602 s. An enrolled swarm stuck too. With an upgraded tracker it took 10 s.

**Control.** Without that donor, three copies in 6 s.

**Cause.** `offeredSpace` (internal/peer/donor/donor.go) offers all the free room, and protocol 14 drops `Unwanted`. The old `mayDisplace` spares the retired copies while a donor with empty room could take the slice, and that donor declines every order.

**Suggested fix.** Offer a tracker of protocol 14 no more room than the wanted models' missing slices need.

**Elsewhere.** That tracker's `status` and `publish` count the same room as free (read).

**Test.** The script of this name in `test/outside/open` is expected to fail.
