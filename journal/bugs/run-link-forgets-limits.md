# Limits that were given with `run LINK` were forgotten

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** `run LINK --monthly-cap 6MB` said that the bare command was enough next time. The next command took 50 MB.

**Cause.** Only `join` saved the settings on its command line.

**Fix.** `run LINK` saves the typed limits on traffic, disk, memory and privacy once it has joined and found the model, and says so. Saving them first, as `join` does, let a mistyped command trim a running node's cache. It does not save all settings, as `join` does: `--offline`, `--context` or a cap of 0 on a chat's command line is more likely meant for that chat.

**Cost.** A limit that was meant for the first chat only must be unset.

**Test.** `TestRunWithALinkSavesTheLimitsThatItIsGiven`, and the script `run-link-forgets-limits`.
