# Two requests to `/v1/responses` made `serve` run out of memory

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** One stored an item of 8 MB, and the other referred to it 200,000 times.

**Cause.** Nothing limited what references expand to.

**Fix.** The expanded conversation is held to the limit on a request, and gets a 413 beyond it. References are looked up in one pass with no lock held, and parts are joined in linear time.

**Test.** `TestReferencesCannotMakeARequestLargerThanItsLimit`.
