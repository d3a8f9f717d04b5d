# One oversized request made another client's chat template fail

**Fixed.**

**Found by** an outside test of clients and templates.

**How it showed.** Beside a request with a schema of 15 MB, a history of 500 calls got "took too much time or memory".

**Cause.** A template's memory was measured as the growth of the whole process's heap.

**Fix.** The interpreter adds up the sizes of the values that a template makes, and only a template that has made 64 MB can be blamed for the heap's growth.
That sum alone cannot be the limit, since a template that appends to one text makes far more than it keeps.
Our first sum missed the characters of a loop over a text, and such a template reached 2.4 GB. They count now, and a growth of 1 GB stops any template, in case something else is missed.

**Cost.** Such a template, on a very long conversation, can still be blamed for another request's memory.

**Test.** `TestOnlyWorkThatHasMadeMuchIsBlamedForTheHeap` and `TestALoopOverATextCountsItsCharactersAsMade`. `TestARunawayRequestLeavesTheProcessAlone` shows that a real runaway is still stopped.
