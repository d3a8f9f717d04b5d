# Starting to donate ended every reply in progress

**Fixed.**

**Found by** an outside test of the chat page.

**How it showed.** `kestrel donate` beside a running `serve`, or **Donate disk**, broke off other clients' streams.

**Cause.** The process [restarts its nodes](../donating-from-the-page.md) to donate.

**Fix.** The request first waits until no chat is in progress. To refuse instead would have failed a command that works today.
Our first fix counted only the chats that had loaded a model, and dropped the replies that wait for a closed page. A chat now counts from its start, and those replies outlast the restart.

**Cost.** On a machine that never stopped chatting, [the command never ended](donate-beside-a-busy-serve-never-returns.md). A request that arrives during the restart still fails, and a pull through `serve` must be run again.

**Test.** `TestStartingToDonateLetsAReplyEndAndLosesNoModel`, `TestAChatThatWaitsForItsManifestIsInProgress` and `TestStartingToDonateKeepsAClosedPagesReply`.
