# A manifest that took over 15 s to arrive was thrown away and asked for again

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** After a model of 15,000 slices was published on a 4 Mbit/s server, at most one of 24 donors had its manifest two minutes later. All of 24 newcomers failed.

**Cause.** The query had a fixed deadline, and only its caller stored the answer. The next query queued behind the first copy, so every answer was later than the last. Stand-ins had the same deadline, and a node in mid-manifest counted as out of touch.

**Fix.** The reader of each connection stores every manifest that arrives. A manifest is never asked for twice on one connection, nor elsewhere during the first minute in which one is arriving. Time in which it arrives at 2 kB/s or more does not count against a chat's patience, up to what its size takes at that rate. The tracker sends it piece by piece, and goes on reading heartbeats meanwhile. All 24 donors now have it after 37 s.

**Cost.** A source that trickles a false manifest can hold a chat up for a minute. If no other source has the manifest, it can delay the error by the manifest's time at 2 kB/s.

**Test.** `TestAManifestIsWaitedForWhileItArrivesAndAskedForOnce` and `TestASlowManifestKeepsOtherTrackersFromBeingAskedOnlyForAWhile`.
