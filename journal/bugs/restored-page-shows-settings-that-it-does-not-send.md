# A restored page showed settings that it did not send

**Fixed.**

**Found by** an outside test of the chat page.

**How it showed.** After a browser's restart, a new chat showed its earlier system prompt and limit, but used neither.

**Cause.** The browser filled the form in after the page had read it.

**Fix.** The browser is told not to restore that form, or the choice of model.

**Cost.** The settings of a chat that has no message yet must be typed again after a restart.

**Test.** The script of this name.
