# Ctrl-W after a word that is not ASCII also deleted the text before it

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Taking back `рублей` also took the last digits of the number before it.

**Cause.** The line editor measures a word in bytes, and then moves by that many characters.

**Fix.** Each motion over words is made in a copy of the line that is all ASCII, so the editor's own idea of a word stays, in vi's keys too. Ctrl-W, Alt-Backspace and Alt-D delete what those motions pass.

**Cost.** Alt-D now stops at the end of the word. The commands that change a word's case or swap words are still the editor's own.

**Test.** `TestCommandsForWordsCountCharacters`, and the script `ctrl-w-deletes-earlier-words`.
