# Strangers who stalled their QUIC handshakes kept newcomers from a tracker and a seed

**Fixed.**

**Found by** a review of [the bound on a whole process's memory](many-networks-fill-memory.md), which caused it.

**How it showed.** One address opened 103 QUIC connections to a real host's tracker and as many to its seed, and sent nothing. Five of six chats by newcomers in the same /24 failed after their 20 s of patience.
Forty networks that did the same held up a newcomer from any other network for over 5 s.

**Cause.** There were 512 slots for handshakes in progress. One address could take all of its network's share, and two dozen networks could take every slot.
A dialler took any refusal over QUIC as final, and so never tried TCP, which had room. SECURITY.md said that the bound refused nobody.

**Fix.** Another 512 slots are kept for networks that have no handshake in progress, one each.
A dialler that is refused after it has had to prove its address tries TCP at once, since a node asks for that proof only when it is short of slots. Any other refusal stays final, so a tracker that is only short of CPU gets no second handshake.
The same chats now take 0.2 s at most.

**Cost.** Handshakes can hold up to [400 MB](halted-handshake-holds-a-full-queue.md) of a server's memory, which is twice as much as before. A peer that came in over TCP cannot punch holes, and fetches weights over TCP, until its session has moved to UDP.
The 512 further slots are needed: without them two dozen networks turn every newcomer to TCP, and shut out one of an earlier version. `TestHandshakesInProgressAreBounded` pins both numbers.
A dialler of an earlier version still does not turn to TCP, so it must wait for a slot if the stranger is in its own network.

**Test.** `TestHundredsOfSubnetsThatStallLeaveANewcomerItsHandshake`, `TestANewcomerGetsInOverTCPWhileQUICsHandshakesAreStalled` and `TestATrackerThatIsShortOfCPUIsNotTriedOverTCPToo`.
