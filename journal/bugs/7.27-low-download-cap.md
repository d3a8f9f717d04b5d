# Under a very low download cap, chats failed beside a healthy seed

**Fixed.**

**Found by** a review, and shown by an outside test of the network.

**How it showed.** At 30 kbit/s a chat failed after 62 s with `no reachable holder`.

**Cause.** Paying for one chunk under the cap took longer than the chat's patience.

**Fix.** Time in which the cap holds asks back does not count, up to four chunks' time at that cap after each verified chunk, or what was owed then if that is more. Only chunks that were asked for are charged to the cap, so a stranger's junk cannot prolong the wait.

**Test.** `TestWaitingForTheOwnersCapDoesNotUseUpPatience`.
