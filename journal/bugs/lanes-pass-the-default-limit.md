# Without UDP, a volunteer holds more than 100 connections

**Open.**

**Found by** an outside test of [bonded TCP](../bonded-tcp.md).

**Class.** Broken promise. A regression from ed313c81, where only very fast QUIC connections had lanes.

**Promise.** H6: a volunteer holds at most 100 connections, or `max-connections`.

**Trigger.** Plain use with default settings and no UDP, on a far line that loses packets.

**How it shows.** A pull from four sources held 163 TCP connections, where ed313c81 held 4. The bound is 248.

**Cause.** `bondLanesFor` (network/lane.go) lets bonds use the 148 lanes that QUIC's connections may have beyond the limit. On such a line the rate is in proportion to the lanes.

**What is fixed.** Any `max-connections` that the owner sets, 100 too, bounds connections and the lanes of bonds together. `TestAnOwnerWhoLowersTheLimitOnConnectionsGetsFewLanes` and the script `lanes-pass-max-connections` show that. The lanes of QUIC's connections are still not counted.

**Suggested fix.** Give bonds only the free places by default too. With a quota of 100 lanes and not 300, hard-1022 took 76 s and not 30.

**Test.** The script of this name in `test/outside/open/lanes` is expected to fail.
