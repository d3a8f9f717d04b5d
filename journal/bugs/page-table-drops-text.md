# The chat page left out part of a table's row

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** If a cell had a bar in its code, as in ``| `a || b` | true if either is |``, the rest of the row was not shown.

**Cause.** Markdown leaves out the cells of a row that go beyond the header's.

**Fix.** A table that has such a row is shown as the text that the model wrote.

**Test.** `TestATableThatWouldLoseACellIsShownAsText`
