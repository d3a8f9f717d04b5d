# Eight slow readers make every first chat wait for its manifest at an idle tracker

**Open.**

**Found by** an outside test of [the line for manifests](../manifests-in-a-crowd.md).

**Class.** A cost of time. A regression from ed313c81.

**Promise.** A7: slices come within seconds.

**Trigger.** Plain use. Eight chatters in different networks, on lines of under 256 kbit/s, fetch a long manifest at once. No volunteer can pass it on, or the next asker is private.

**How it shows.** A chatter on a fast line waited 30 s beside readers on 128 kbit/s. The tracker's uplink was fast and idle.

**Control.** Seven slow readers.

**Cause.** `manifestQueue.grant` takes the rate at which manifests move for the uplink's capacity, so slow readers look like a full link.

**Suggested fix.** Give each asker in line a short trial, and put it back unless it is fast. A node must then accept an empty part in the middle of a manifest. Or read the link's state from the tracker's governor, which does not pace manifests today.

**Test.** The script of this name in `test/outside/open` is expected to fail.
