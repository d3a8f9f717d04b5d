# Retired QUIC connection ids held megabytes of the seed's memory for each connection

**Fixed.**

**Found by** a review, and shown by an outside test of the project's security.

**How it showed.** A hundred connections that each retired 12,000 ids made the seed grow by up to 356 MB.

**Cause.** The QUIC library keeps each retired id for three probe timeouts, which the peer can lengthen, and has no limit on their number.

**Fix.** The guard on each connection closes it when it has retired more than 64 ids, beyond one for every 256 packets. That does not depend on whether the peer acknowledges the new ids. The library still handles up to 32 packets that it has queued, which can hold 0.7 MB for some round trips. So QUIC packets from that address are then dropped for a minute.

**Cost.** Honest peers that share the attacker's address must use TCP for that minute.

**Test.** `TestAPeerThatRetiresTooManyIDsIsClosedAndMuted` and `TestTheGuardTellsHonestFramesFromCostlyOnes`. The script `retired-connection-ids` measures it on a real seed, which now grows by 10 MB.
