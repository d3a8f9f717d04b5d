# `export` wrote over the only sound copy of another model, if a second imported file had rotted

**Fixed.**

**Found by** an outside reading of the clients' code.

**How it showed.** A test imported two files of one model, spoiled one without changing its time, and exported another model over the sound one.

**Cause.** The export took the second file for a copy without reading it.

**Fix.** An export never writes over an imported file that has other weights, whatever other files have.

**Cost.** The owner of two sound files must choose another name, or remove that model first.

**Test.** `TestAnExportDoesNotCountOnASecondImportThatMayHaveRotted`.
