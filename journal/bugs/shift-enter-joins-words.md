# In the terminal, Shift-Enter joined two words, and Alt-Enter typed an escape

**Fixed.**

**Found by** two outside tests of the terminal.

**How it showed.** The model got a message without the line break that the user had typed.

**Cause.** Neither key had a command. A sequence without one is dropped, and Esc with Enter inserted Esc.

**Fix.** Both begin a new line. Binding Esc and Enter did nothing, because the editor has the same key under its name with Meta, and takes that.

**Cost.** None.

**Test.** `TestEnterWithShiftOrAltBeginsANewLine`. It also presses PageUp, Insert, F1, F5 and Shift-Left, which an [earlier fix](function-keys-type-letters.md) had settled.
