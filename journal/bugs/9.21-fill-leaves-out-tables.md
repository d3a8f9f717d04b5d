# Fetching the rest of a model left out its lookup table

**Fixed.**

**Found by** a review of the documents' own limits.

**How it showed.** It was reasoned, and a test then showed that no page was asked for. A new prompt needs new pages, so it would fail offline.

**Cause.** The pages were left out because a chat reads few of them.

**Fix.** They are fetched after all the experts, if there is room for them too.

**Cost.** A machine that fetches the rest of such a model downloads its table too.

**Test.** `TestTheRestOfAModelIncludesItsLookupTable`.
