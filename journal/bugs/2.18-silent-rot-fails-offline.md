# Silent rot under a loaded model failed the offline repeat of a large turn

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** The turn was right from memory, and failed offline after a clean restart.

**Cause.** A turn read 128 MB of its files again, and the others only if they had not been read for ten minutes.

**Fix.** All of a turn's other files are read as soon as it is over. If another turn interrupts that, it is finished afterwards. When the model is unloaded or the process exits cleanly, the files of all its turns are read once more, the last turn's first, for up to 5 s. Damage is written back from memory. What is left is rot that no reading has reached when the process is killed, or when those 5 s are up. A service manager allows no longer. No amount of reading can close that window, since a file can rot just after its last reading, and an offline machine then has no other copy. So it is the exception in promises A4 and C3. The chat fails with an explicit error, and is never wrong.

**Cost.** After each turn the disk reads all the weights that the turn used, which [seals](../cheap-turns.md) make a little cheaper. An exit, even that of a single `kestrel run`, takes as long as reading them again, up to 5 s.

**Test.** `TestATurnWaitsOnlyForChangedFilesAndAShareOfTheOthers` and `TestSilentRotIsMendedForEveryTurnAndUpToTheExit`
