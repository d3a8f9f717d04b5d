# Where nobody is enrolled, a restarted tracker gives the room for repairs to a model that does not fit

**Open.** No copy is lost, but the next repair may find no room.

**Found by** an outside test of the reserve on the real programs.

**How it showed.** A second model was too large for six donors, and stopped at the last 5% of their disks, as it should. After the tracker's restart it took that too. A small donor then died, and 22 of the first model's 190 slices stayed at two copies.
Without the restart, all were repaired.

**Cause.** A tracker keeps no history. So at its start it takes every slice that has a copy to have had three (`AssumeFloorWasReached`), and the new model's missing copies become repairs.

**Fix.** A guess from the counts would be wrong after an outage, when the reserve matters most. The tracker would have to save which models have had all their copies.

**Meanwhile.** Withdraw a model that does not fit before you restart the tracker. Afterwards, withdraw it or add disk.

**Test.** `TestTheReserveOutlastsATrackersRestart` is expected to fail.
