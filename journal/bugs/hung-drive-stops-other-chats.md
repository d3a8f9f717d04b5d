# A network drive that stopped answering hung chats with other models

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** A chat with a model that was wholly in the cache gave nothing.

**Cause.** Since the fix for lost imports, each chat waited for a look at every imported file.

**Fix.** Each list of imports is looked at by a goroutine of its own, which is awaited once, for 2 s, or for 15 s at a start. Until the drive answers, its files count as unchanged.

**Test.** `TestADriveThatDoesNotAnswerDelaysRelinkOnlyOnce`.
