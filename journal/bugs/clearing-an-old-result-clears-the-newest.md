# `context_management` cleared the results that it was told to keep, if calls repeated an id

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** In a history whose replies each number their calls from 0, `keep` of 3 cleared all four results, with status 200.

**Cause.** `clearCalls` marked results by id, over the whole conversation.

**Fix.** Each result is paired with the first open call of its id in the latest message that has one, as the engine pairs them. A cleared result loses its pictures too, so they no longer fetch the projector. The answer says what was cleared, in `context_management.applied_edits`.

**Cost.** None.

**Test.** `TestClearingTellsCallsWithOneIDApart`.
