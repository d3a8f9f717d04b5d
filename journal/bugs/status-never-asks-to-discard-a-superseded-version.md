# A superseded staged version, or a thief's model, filled the donors, and nothing asked for `discard`

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The new version stayed at no copies, and `status` asked for more donors.

**Cause.** The advice came from the catalogue's retired versions, among which neither was recorded.

**Fix.** `rotate-key --stolen` records the swarm's versions there. The folder remembers superseded ones by itself. Recording those in the catalogue was rejected, since a join would take them for cancelled, and undo the other side's release without asking.

**Cost.** A restored folder does not know a version that was both staged and superseded after its backup.

**Test.** `TestASupersededStagedVersionAndAThiefsCountAsRetired`, and the script `status-never-asks-to-discard-a-superseded-version`.
