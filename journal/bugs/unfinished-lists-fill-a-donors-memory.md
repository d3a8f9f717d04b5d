# Twenty unfinished visits made a donor grow by 160 MB

**Fixed.**

**Found by** an outside test of links and hostile members.

**How it showed.** Each visit listed one slice a million times, and stopped. The model had 22 slices.

**Cause.** `readHoldings` kept every index until the list ended, even when the donor kept no roll call.

**Fix.** It keeps one bit for each slice of a listed model, and nothing while there is no roll call.

**Cost.** None.

**Test.** `TestAnUnfinishedListHoldsNoMoreThanItsModels`.
