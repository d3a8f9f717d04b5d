# A path that kept resetting lanes could go on being given them

**Fixed.**

**Found by** a rare failure of `TestAPathThatKeepsResettingLanesIsLeftToQUIC`.

**How it showed.** Ten connections in a row were lost with their lanes, although the second reset should leave the peer to QUIC. With twelve copies of the test on three cores, 90 runs of 360 lost more than two connections, and the worst lost six.

**Cause.** Only the kernel's state of a lane's socket shows a reset, and it was read at the next tick or when the stream was closed. A peer whose lane breaks hangs up its QUIC connection. If that arrived first, the socket was closed unread, and the reset never counted.

**Fix.** A running flow looks for a reset before the end of its QUIC connection closes its lanes. The test is unchanged, but for logging each error.

**Cost.** A peer that aborts two busy connections within a minute is more surely left to QUIC for ten minutes.

**Test.** `TestAResetLaneCountsEvenIfThePeerHangsUpFirst`. Its first form let the callee hang up by itself, and failed 5 runs of 198, probably because the hang-up overtook the reset. Now the test says when, and it passed 180 runs of 180 on one busy core.
