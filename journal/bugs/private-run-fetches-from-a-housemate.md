# `run --private` fetched from a housemate's donor that had a forwarded port

**Fixed.**

**Found by** an outside test of the fixes to privacy.

**How it showed.** The housemate was an ordinary source of a new process's first chat, although the tracker and the seed were up.

**Cause.** A node tells a housemate by their common public address, and took its own from a tracker's dial-back. A chat's first dials come before that.

**Fix.** The addresses at which trackers and stand-ins see the node's UDP packets count too. A tracker gives that before it answers any lookup.

**Cost.** None. Where UDP is blocked, the address is still known only after the dial-back.

**Test.** `TestAHousemateIsKnownBeforeAnyDialBack`
