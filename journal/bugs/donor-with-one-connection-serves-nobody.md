# Donors at `max-connections 1` served hardly anybody

**Fixed.**

**Found by** an outside test of copies.

**How it showed.** With the seed dead and three such donors, 16 private chatters began at once. Eleven failed with `no reachable holder`, and none had a reply within 40 s.

**Cause.** Three things held a donor's only connection. The first guess was the last of them, and fixing only that still left eight failures.

- Its idle connection to the seed never gave way to a caller. It lasted five minutes, or until a dead seed timed out.
- Any other neighbour stayed for 5 s after its last chunk, even one that had asked for nothing.
- Chatters that had got nothing for 20 s attached to the donor as a stand-in, which never gave way either.

**Fix.** A full node's only neighbour gives way after a second without a transfer, even if it is a seed. If those who use a node as a stand-in have all of its connections, the oldest gives way to a caller that wants weights.
All 16 chats then worked, in two runs, in at most 57 s.

**Cost.** Callers that are refused form no queue, so a larger crowd at three connections can still outlast a chat's patience.

**Test.** `TestAnIdleSeedGivesWayOnlyIfThereIsNoOtherNeighbour`, `TestThoseWhoUseAHostAsAStandInCannotKeepEverybodyFromItsWeights`.
