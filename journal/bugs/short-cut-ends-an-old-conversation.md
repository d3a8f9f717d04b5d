# After 14 s without a network, a conversation on a replaced version was told to start again

**Fixed.**

**Found by** an outside test of a swarm under faults.

**How it showed.** The line was down for 25 s, and a live donor had all of the old version. The turn failed after 14 s, blamed the replacement, and worked later.

**Cause.** A fetch of a replaced version gave up after a quarter of its patience, whether or not anybody could have been asked.

**Fix.** If no tracker has answered at some time during the wait, the fetch has its whole patience, and its error names the network.

**Cost.** With the trackers gone for good, such a chat fails after 60 s and not 15 s.

**Test.** `TestAChatThatIsCutOffDoesNotBlameAReplacement`, and the script `short-cut-ends-an-old-conversation`.
