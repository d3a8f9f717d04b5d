# On a machine so short of CPU that a handshake takes over ten seconds, a chat fails although a holder is in reach

**Open.**

**Found by** runs of the lab and of the whole suite on machines with many times more work than cores.

**How it showed.** Some 180 nodes ran under the race detector on about a fifth of a core. Their chats failed after a minute with `no tracker can be reached`.

**Cause.** Each end gives a handshake only so long, and the dialler then begins again, so none is ever finished.

**What was tried.** [Two fixes](11.1-attack-test-fails-when-starved.md) let the same nodes work on about twice that CPU. The end that is dialled still allows 10 s, since a longer time would let strangers hold its places for longer.

Giving every dial 25 s, and every handshake 30 s, was then built. The bug's test passed, but `TestAMomentWithoutUDPDoesNotEndPunching` and `TestANameOutlastsASlowOrDeadNameServer` failed: a node took itself to be behind a symmetric NAT for too long.
A dead peer would also cost 25 s and not 4 s, so three in a row would use up a chat's patience. A dialler cannot tell a dead peer from one that slow, and dead ones are far more common, so this was not kept.

**Meanwhile,** give the machine less other work.

**Test.** `TestAPeerWhoseHandshakeIsVerySlowCanBeReached` shows it.
