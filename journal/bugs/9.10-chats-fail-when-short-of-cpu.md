# On a machine so short of CPU that a handshake takes over ten seconds, a chat fails although a holder is in reach

**Open.**

**Found by** runs of the lab and of the whole suite on machines with many times more work than cores.

**How it showed.** Some 180 nodes ran under the race detector on about a fifth of a core. Their chats failed after a minute with `no tracker can be reached`.

**Cause.** Each end gives a handshake only so long, and the dialler then begins again, so none is ever finished.

**What was tried.** [Two fixes](11.1-attack-test-fails-when-starved.md) let the same nodes work on about twice that CPU. The end that is dialled still allows 10 s, since a longer time would let strangers hold its places for longer.

**Meanwhile,** give the machine less other work.

**Test.** `TestAPeerWhoseHandshakeIsVerySlowCanBeReached` shows it.
