# `pull --all` and `import --copy` reported 100% of an empty or damaged store

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** After slice files had been deleted or cut short, both commands succeeded, and the offline chat failed.

**Cause.** They asked the store's index in memory, which is built from the files' names.

**Fix.** Both read every slice that is here already, and replace the damaged ones. At their end they sync, look for every file by name, and go over any that have vanished. A background pull reads the whole model before it counts as finished.

**Cost.** A pull of a model that is here already reads it once.

**Test.** `TestPullAndCopyMendWhatIsDamaged`.
