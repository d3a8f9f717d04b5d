# A reply in `kestrel run` could write to the clipboard, unseen

**Fixed.**

**Found by** an outside test of the clients, with a scripted model in tmux.

**How it showed.** The screen showed two harmless words, while the clipboard got a shell command and the window a new title.

**Cause.** A reply's bytes went to the terminal as they came. [An earlier fix](terminal-escapes.md) had covered only names.

**Fix.** `Line.Print`, through which replies, reasoning and notices go, spells control characters out on a terminal, as `\x1b`. That includes C1, and a carriage return within a piece, which could hide what came before it. Errors get the same, since a chat template writes their text.
Each character is judged alone, so a sequence that is divided between tokens needs no state. A pipe still gets the exact bytes.

**Cost.** A model cannot colour its reply. A pipe into `cat` or `tee` passes the escapes on.

**Test.** `TestATerminalIsShownControlCharactersAndAPipeGetsThem`, and the script `reply-commands-the-terminal`.
