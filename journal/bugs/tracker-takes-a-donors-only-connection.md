# A donor with a very low `max-connections` counted as a copy, but refused every peer

**Fixed.**

**Found by** an outside test of the core.

**How it showed.** Three donors had a limit of 1, or of 3 that their owners' chatters shared. `status` showed three copies, and once the seed had died a chat failed with `no reachable holder`.

**Cause.** Sessions with trackers count toward the limit, and filled it. Audits are exempt, so the donors went on counting.

**Fix.** A node that is connected only to its trackers always takes one peer.

**Cost.** Such a node is over its limit by its sessions with trackers, as H6 allows. It serves one peer at a time.

**Test.** `TestSessionsWithTrackersLeaveRoomForOnePeer`.
