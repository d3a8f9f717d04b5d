# Upgrading again after going back hid every model that a volunteer had got in between

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Offline, a replaced version answered, and a pulled model was not on the machine.

**Cause.** The older build's library could not be renamed onto the one from the first upgrade, and the error was ignored.

**Fix.** The two libraries are merged. If that fails, the one with the newer catalogue is used.

**Test.** `TestASecondUpgradeKeepsWhatTheOlderVersionGot`.
