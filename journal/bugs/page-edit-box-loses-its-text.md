# The Edit box lost its text and its cursor

**Fixed.**

**Found by** an outside test of the pages in a browser.

**How it showed.** The text went at a reload, and at a click on any Edit. The cursor went whenever another tab saved.

**Cause.** There was one draft, in a variable, and every redraw replaced the box.

**Fix.** Each turn has its own draft, in the tab's storage, and a redraw puts the cursor back. A word that an input method is still composing is ended by that.

**Test.** `TestTheEditBoxKeepsItsTextAndItsCursor`.
