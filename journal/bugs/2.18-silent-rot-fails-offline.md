# Silent rot under a loaded model failed the offline repeat of a large turn

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** The turn was right from memory, and failed offline after a clean restart.

**Cause.** A turn read 128 MB of its files again, and the others only if they had not been read for ten minutes.

**Fix.** All of a turn's other files are read as soon as it is over, and a clean exit goes on with that for up to 5 s. Rot that this reading has not reached by the exit, or that comes after it, is still found only by the next turn or by `pull --all`.

**Cost.** After each turn the disk reads all the weights that the turn used. The next turn stops that.

**Test.** `TestATurnWaitsOnlyForChangedFilesAndAShareOfTheOthers`.
