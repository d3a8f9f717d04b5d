# With the swarm gone, a finished reply was held back for a minute, and so was everybody else's

**Fixed.**

**Found by** an outside test of the engine.

**How it showed.** One expert that only the cached start of a conversation had used was gone from the disk and the RAM. The reply was computed in 4 s, and came after 66. Another chat, which lacked nothing, took 62 s.

**Cause.** A turn fetches such a slice again, so that it could be repeated offline. It waited with a chat's whole patience, and held the lock that every turn of the model needs in order to end.

**Fix.** The lock is not held during a download. The turn waits only while bytes of those slices arrive. After 5 s without any, the reply comes with the existing notice, and the fetch goes on in the background.
Not waiting at all was rejected: `kestrel run` exits after its reply, and that chat would then not work offline. A fixed time would do the same on a slow link.

**Cost.** With the swarm gone, each such turn still ends 5 s late. If a holder takes longer than that to begin, the reply has the notice where it used to wait.

**Test.** `TestAChatEndsWhileAnotherFetchesWhatItMustKeep`, `TestAFinishedReplyWaitsOnlyWhileItsSlicesArrive`, and the script `finished-reply-waits-for-unneeded-weights`.
