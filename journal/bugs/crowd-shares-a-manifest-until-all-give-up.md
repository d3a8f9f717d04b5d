# A crowd shares a host's uplink for the manifest, until nearly all give up

**Fixed.**

**Found by** an outside test at the system's limits.

**Class.** Broken promise.

**Promise.** E1, "no turn fails" while there is a holder; E15, an overloaded tracker "keeps its peers".

**Trigger.** Plain use. A hundred dialable chatters open a model of 15,000 slices, whose manifest has 480 kB, at a `host` with 1 Mbit/s.

**How it shows.** 4 of 4. Run to its end, 91 of 100 failed after 64 to 100 s with `no reachable holder of the manifest ...: no tracker can be reached`. The host was alive and sending them that manifest. Nobody had a slice for 150 s. It holds at 5 Mbit/s. 56a64e4b is the same.

**Control.** A model of 64 slices: all 100 are answered in 24 s.

**Cause.** `tracker/catalog.go`, `sendManifest` begins every transfer at once, so they share the link and none ends early. `trackerclient/transfer.go`, `moving` discounts a transfer below 2 kB/s, so patience runs out for all together. What had come is lost. By arithmetic, the edge is about 60 arrivals for each Mbit/s. The project's crowds at slow hosts have tiny manifests.

**Fix.** [The tracker sends a few at a time](../manifests-in-a-crowd.md), tells the others that they are in line, and names volunteers that have the manifest. In the script all 100 chats were answered within 140 s.

**Elsewhere.** A long catalogue, a stand-in's manifest, and nodes of ed313c81 have no line (read).

**Test.** `TestACrowdGetsALongManifestInTurnsThatFitTheUplink`, `TestAPlaceInLineIsWaitedForButNoLongerThanATrickle`, `TestANodeInLineGetsTheManifestFromAVolunteerAndLeavesTheLine`, and the script of this name in `test/outside`.
