# A ban took more than seconds to reach everybody if the catalogue was long and the tracker's uplink was small for the swarm

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A catalogue of 109 kB took 7.6 s to reach 15 donors at 2 Mbit/s. At that rate, 4,000 peers would have needed 35 s at 100 Mbit/s.

**Cause.** Every change sent the whole catalogue to every peer, within the host's `max-upload`.

**Fix.** A tracker sends a catalogue of 8 KiB or more ([now 3 KiB](ban-waits-behind-a-manifest.md)) as a patch to the one before, which for a ban is under 1 kB. The peer rebuilds the exact signed bytes, and verifies them as it does any catalogue. A patch that does not fit ends the session, and the next one starts from what the peer has.

**Cost.** `Hello` and `Catalog` each gain a field within protocol 9, and a `Hello` is 32 bytes longer. A session keeps its last catalogue in memory. A peer of an earlier build, or one that has missed the previous version, still gets the whole.

**Test.** `TestABanReachesEveryNodeOfASwarmWithALongCatalogueAndASlowTracker`, `TestABanInALongCatalogueMakesAShortPatch`, `TestALongCatalogueIsFollowedThroughEveryKindOfChange`, `FuzzPatch`.
