# `catch-up` on a removed successor's server saved a catalogue that nothing could read

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** Both copies of it were "damaged".

**Cause.** The join kept the appointment in the era that had ended it, and nothing verified the result.

**Fix.** It says that the appointment has ended. Every envelope is verified before it is saved.

**Cost.** One verification for each change.

**Test.** `TestARemovedSuccessorIsToldSoAndSignsNothing`, and the script `removed-successors-catch-up-damages-its-catalogue`.
