# A second move from the same backup left the old server trusted

**Fixed.**

**Found by** an outside test that followed the guides.

**How it showed.** A server was moved twice under one name, both times from the first backup, and caught up. The server that was left behind went on answering, and its seed stayed listed.

**Cause.** Each move had given the seed a new key, and the join kept both.

**Fix.** If both sides have replaced a seed at one address, the join keeps this folder's key, and bans the other side's. Trackers are merged on the same ground, that the folder which catches up is where the server is.

**Cost.** If `catch-up` is run on the server that was left behind, it bans the new one's seed. So it does with a second seed that the other side has added, with no address of its own, besides a move. Such a seed makes a new key when it is restarted.

**Test.** `TestAJoinOfTwoMovesBansTheSeedThatWasLeftBehind`.
