# Alt-Left moved by one letter, on terminals that send it as Esc and Left

**Fixed.**

**Found by** an outside test of [the fix for Esc before a paste](paste-after-ctrl-v-is-lost.md), which had caused it.

**How it showed.** `not ` was typed into the middle of the last word.

**Cause.** An Esc before any escape sequence was dropped.

**Fix.** Esc and an arrow that arrive together move by a word. An Esc that came earlier, by itself, is still dropped.

**Cost.** None.

**Test.** `TestAKeyThatShowsNothingChangesNoMessage`, and the script `alt-arrow-moves-one-letter`.
