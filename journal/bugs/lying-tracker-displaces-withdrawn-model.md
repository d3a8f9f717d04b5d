# A lying tracker that donors followed could have a withdrawn or replaced model deleted within its week

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** It ordered spare copies of a model that had its three, and all 42 slices of a withdrawn model lost every copy.

**Cause.** A retired model made way for any order of the tracker that a donor followed, with no witness.

**Fix.** A donor cannot tell a needed order from a needless one, so it no longer tries to. It deletes a retired slice for an order only after another holder has proved that slice, as for a lowered cap.
If none does, the order fails, and the donor stops offering that room for a while. The last copies go after their week, or when the operator signs them away with `kestrel discard`, which `status` names when disk is lacking.

Keeping every retired copy for the week would have been simpler. But trusted donors fill their disks with spare copies, so a new version would then have found no room at all.

**Cost.** For a week, one copy of a retired model takes room that the listed ones may need, for repair too. That adds up if models are replaced often, so [a long storm may need a `discard`](storm-discards-before-its-timed-trials.md). A copy that displaces a retired slice waits for a witness, which reads at most 10 slices or 20 MB a second for one network after the first 512. That [can slow a repair](retired-room-slows-repair.md).
The catalogue has a new field, `discard_in`, while that command holds. A donor of an earlier build still deletes with no witness. The witness [must now be an anchor](stranger-witnesses-a-retired-models-deletion.md). That may be the seed, so while the operator has the file, a lying tracker can clear the donors of that version.

**Test.** `TestALyingLeaderDisplacesNoWithdrawnModel` and `TestOnlyTheOperatorGivesUpARetiredModelsLastCopies`. `TestARetiredModelMakesWayWithAllButItsLastCopies` guards the other side.
