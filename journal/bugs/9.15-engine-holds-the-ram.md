# The engine kept its memory while another program ran short

**Fixed.**

**Found by** reading the code.

**How it showed.** It was only reasoned. The experts in RAM gave way at a miss and between chats, but not during a reply that missed nothing, nor during a download.

**Cause.** Nothing looked at the machine's free memory at those times.

**Fix.** The engine also looks at each layer and while it waits for experts, ten times a second at most. On Linux it looks at the limits of its control groups too, as in a container. A program that takes the last 5% of the RAM faster than that can still exhaust it, so on Linux the engine's process asks to be the first that is killed. The chat then says so, and the next starts another.

**Test.** `TestTheArenaGivesWayInAReplyThatMissesNothing`, `TestTheArenaGivesWayDuringADownload`, `TestTheTightestControlGroupLimitsTheSpareMemory`. No test runs under a real control group's limit.
