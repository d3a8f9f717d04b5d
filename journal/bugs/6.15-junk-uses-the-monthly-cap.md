# Junk from a stranger used up a volunteer's monthly cap

**Fixed.**

**Found by** a review, and shown by an outside test of the project's security.

**How it showed.** After 70 MB of zeros from a banned address, a node with a cap of 50 MB stopped all traffic until the next month.

**Cause.** Every packet was counted before anything had checked it.

**Fix.** Bytes are counted by connection, and only for a peer that the node has dialled or admitted. Over QUIC only authentic packets count. Stopping could not keep the rest from coming anyway.

**Cost.** A provider still counts what strangers send, so its figure can be higher than Kestrel's. A member of the swarm can still use the cap up, as by downloading.

**Test.** `TestStrangersTrafficIsNotCounted`.
