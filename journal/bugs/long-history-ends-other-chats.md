# One long conversation ended everybody else's chats with that model

**Fixed.**

**Found by** an outside test of replies.

**How it showed.** A history of 3,000 calls with Gemma 4's template got 503, and another chat broke off with `signal: killed`.

**Cause.** That template looks through the history at every message. It could not be interrupted, so after 10 s the process that all chats share was killed.

**Fix.** [Rendering is done aside](../a-request-fails-alone.md), and is interrupted. Its time now grows by 10 ms for each message, so a long history gets its answer, or is told that it does not fit.

**Cost.** A template that never ends takes a core for up to five minutes if the history is very long, unless its client hangs up.

**Test.** `TestARunawayRequestLeavesTheProcessAlone`, `TestSlowWorkGivesUpTheTurnAndIsAbandoned`, and the script `long-history-ends-other-chats`.
