# A file that was replaced during its import cost the cache's copy of the model

**Fixed.**

**Found by** a review of [an earlier fix](overwritten-import-excuses-small-cache.md), and then shown on the real programs.

**How it showed.** A model that had been pulled was imported too, and another download took the file's name while the import read it. A cache that was far too small was then accepted, every slice was deleted as a spare, and an offline chat failed.

**Cause.** The file's size and time were taken after its slices had been checked, so the new file passed for the one that had been read. An export over an imported file likewise saved the old file's size and time with the new one's slices, which mattered if it was killed just then.

**Fix.** The size and time are those of the open file, from before it is read. If it has changed by the end, the import verifies those slices again, and reports only what the file now has.

**Cost.** A file that is still being downloaded is read twice.

**Test.** `TestAFileThatIsReplacedDuringItsImportMakesNoCopyASpare`.
