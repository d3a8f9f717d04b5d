# On a machine that ran `share` or `host`, `pause` and `config max-upload` did nothing

**Fixed.**

**Found by** an outside test of a volunteer's limits.

**How it showed.** Both reported success, and a friend then pulled the model at full speed, also after a restart.

**Cause.** Only a volunteer's process had limits, and a socket through which to change them.

**Fix.** `host`, `share`, `seed` and `tracker` obey `pause`, `quiet-hours`, `monthly-cap` and `max-upload`, and `config` tells them of each change. All the processes on a data folder share the monthly cap.

**Cost.** An operator who pauses, or has saved quiet hours or a monthly cap for a donor in the same data folder, now stops the tracker and the seed too. `max-upload` applies to the seed and to a volunteer's process separately.

**Test.** `TestAHostObeysPause`, `TestAMachinesProcessesShareTheMonthlyCap`.
