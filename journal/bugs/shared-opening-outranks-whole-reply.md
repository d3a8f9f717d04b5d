# A version that had begun a reply alike took over a trimmed conversation

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A client sent only its last question and the exact reply. The other version answered, with no error, if it had been asked that question and had begun with the same 16 bytes or more.

**Cause.** An opening after the same history ranked above the whole reply after the same question.

**Fix.** If any version knows a reply whole, or by its call's id, the openings of that reply do not count.

**Test.** `TestASharedOpeningDoesNotOutrankTheWholeReply`
