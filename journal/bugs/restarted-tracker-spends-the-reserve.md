# Where nobody was enrolled, a restarted tracker gave the room for repairs to a model that did not fit

**Fixed.**

**Found by** an outside test of the reserve on the real programs.

**How it showed.** A second model was too large for six donors, and stopped at the last 5% of their disks, as it should. After the tracker's restart it took that too. A small donor then died, and 22 of the first model's 190 slices stayed at two copies.

**Cause.** A tracker kept no history. So at its start it took every slice that had a copy to have had three, and the new model's missing copies became repairs.

**Fix.** A tracker saves which models have never had all their copies, in `spreading.json`, and assumes nothing of those. A guess from the counts would be wrong after an outage, when the reserve matters most.

**Cost.** A tracker that has lost the file, or has been away for ten minutes, does as before, since a stale list would slow real repairs. If a model finished spreading while the tracker was away, copies that it lost meanwhile are made as a new model's are, outside the reserve.

**Test.** `TestTheReserveOutlastsATrackersRestart` and `TestARestartedTrackerKnowsWhichModelsNeverHadTheirCopies`.
