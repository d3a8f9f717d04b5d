# With full disks and a donor behind symmetric NAT, slices stayed below three copies for good

**Fixed.**

**Found by** the planner's own property test.

**How it showed.** 511 of 10,000 drawn swarms came to rest below the floor, beside surplus copies.

**Cause.** An eviction's witnesses had to be reachable without a relay.

**Fix.** A donor reaches a witness through a tracker's relay if it has no other way, since a proof is under 3 kB. The planner orders such an eviction only for a slice below the floor, when all else has failed. None of the 10,000 swarms now stays short. A donor that sheds or leaves can use such a witness too.

**Cost.** It needs a tracker that relays. Under `--no-relay` such orders fail and are given again.

**Test.** `TestFloorIsReachedWheneverALegalEvictionExists` and `TestAWitnessThatCannotBeDialledIsReachedThroughATracker`.
