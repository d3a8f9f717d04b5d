# PageDown, F5 and Shift with an arrow put stray characters in a message

**Fixed.**

**Found by** an outside test of replies.

**How it showed.** The model got `delete all~ but mine` after PageDown, and a `C` after Shift-Right.

**Cause.** The line editor matches a byte at a time. At the first that fits no binding, it drops what it has read and types the rest.

**Fix.** `keyReader` stands between the terminal and the editor. It reads each escape sequence to its end, and drops one that has no binding. That also keeps Shift-F3 from the editor, which would take it for a report of the cursor's place. Pasted text passes unchanged.

**Cost.** None. On Windows the editor reads the console in its own way, and is as before.

**Test.** `TestAKeyThatShowsNothingChangesNoMessage`, and the script `function-keys-type-letters`.
