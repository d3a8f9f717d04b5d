# `config disk --force` took three imported files for as safe as the seed

**Fixed.**

**Found by** an outside test of [the fix for one import](force-takes-an-import-for-a-safe-copy.md).

**How it showed.** A forced donor left slices only in three other donors' imports, and kept slices that the seed had.

**Cause.** That fix had left the word of three donors of higher rank equal to an anchor's proof. We had guessed that three imports of one model were too rare to matter, but those who have a model in Ollama all lose it to the same update.

**Fix.** No donor's word makes a slice safe. One that three higher donors have goes after those that an origin has proved, and still before the rest.

**Cost.** A forced cap now seeks an origin's proofs for plentiful slices too, for up to 23 s.

**Test.** `TestTheOrderOfDeletionKeepsItsPromises`, and the script of this name.
