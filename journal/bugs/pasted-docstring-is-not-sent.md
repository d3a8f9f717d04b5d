# A pasted Python module that began with a docstring was not sent, or lost its quotes

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Enter only began another line. If the module also ended in three quotes, it was sent without both sets.

**Cause.** Any three quotes at the start were taken for the marker of a message of several lines.

**Fix.** They are no marker if they were pasted together with their closing quotes. A terminal that does not mark what is pasted cannot tell that.

**Test.** `TestAPastedDocstringIsSentAsItIs`
