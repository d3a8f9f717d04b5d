# After `catch-up`, a version that the swarm had only replaced counted as withdrawn

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After a backup, the operator withdrew a model, gave its name to a second version, and replaced that with a third. The restored folder signed its tracker's address and caught up. A conversation on the second version then failed beside three holders.

**Cause.** [An earlier fix](catch-up-turns-withdrawn-into-replaced.md) raised `name_reused_in` above the restored folder's version too. That folder had begun a new epoch, so its version was above all of the swarm's.

**Fix.** A join raises the value only where the folder has reused the name.

**Cost.** [A node that took the restored folder's catalogue](restored-branch-calls-withdrawn-replaced.md) counts the first version as replaced, as it did before the earlier fix.

**Test.** The script of this name.
