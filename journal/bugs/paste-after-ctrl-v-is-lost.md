# Text that was pasted after Ctrl-V, Insert or Esc was lost

**Fixed.**

**Found by** an outside test of answers.

**How it showed.** The user pressed Ctrl-V, saw nothing, and pasted in the terminal's own way. The model got `^[` in place of the text.

**Cause.** Those keys begin a command that waits for another key. It took the first byte of the paste's marker, and dropped the rest of that read.

**Fix.** Ctrl-V and Insert now do nothing. [`keyReader`](function-keys-type-letters.md) holds Esc and Ctrl-X back until the next key, and drops them before a paste. A timer for Esc would have broken Esc as Meta. Any other command that waits for a key, such as Ctrl-], is cancelled by a paste.

**Cost.** Ctrl-V no longer quotes a control character.

**Test.** `TestAKeyThatShowsNothingChangesNoMessage`, and the script `paste-after-ctrl-v-is-lost`.
