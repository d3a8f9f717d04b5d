# A chat got nothing from holders whose uplinks were very slow, or had just become slow

**Fixed.**

**Found by** an outside test of the network's fixes. The bug was older than they were.

**How it showed.** With the seed down, a chat failed after a minute with `no reachable holder`, and had no chunk. That happened when every holder had 64 kbit/s, and when every holder's uplink had just dropped from fast to 160 kbit/s.

**Cause.** A trace of the packets showed four.

- The governor never allows a connection less than 0.3 Mbit/s. The holders lost 60 to 85% of their packets, and of the repeats too, so hardly a byte arrived in order.
- The governor's probes and replies took 40% of such an uplink.
- When the round trip jumped from 5 ms to 2 s, the QUIC library gave each packet up before its acknowledgement came, and so never learned the new round trip. Both ends of every idle connection repeated their last message ten times a second for ever, which filled the uplinks.
- The chatter judged its sources by the bytes that had come in order, and hung up on those whose bytes waited behind a lost packet.

**Fix.** A connection that delivers less than the floor, and loses a third of its packets, keeps only as much in flight as its path holds. While that lasts and the node carries little else, it probes and replies once a second.
One packet at a time is timed outside the library, which is told of a round trip that it has missed. A source is judged by all the bytes that have come from it.
In 100 s the chat now gets 6.0 MB of a possible 9.6 at 64 kbit/s, and 19 MB of 24 after the sudden drop.

**Cost.** The holders must be upgraded. [A lone holder that has just become slow](suddenly-slow-holder-delivers-nothing.md) needed another fix. A holder below about 45 kbit/s still cannot send one chunk within a chat's patience. If only older holders flood a slow downlink, and one of them seems set to finish its chunk, the chatter may wait 45 s before it hangs up on them, where it waited 15 s.

**Test.** `TestAPathBelowTheGovernorsFloorIsFilledButNotFlooded`, `TestProbesLeaveACrawlingUplinkToTheWeights`, `TestARoundTripThatJumpsIsLearned` and `TestASourceWhoseBytesWaitBehindLostPacketsIsKeptUntilItsChunkIsOverdue`.
The script of [a related bug](slow-holders-are-hung-up-on.md), which b3648076 has, shows it with `KBIT=64`, or with `--sudden`.
