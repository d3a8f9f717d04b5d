# A node that joined a restored server before `catch-up` can count a withdrawn version as replaced

**Open.**

**Found by** a review of [the fix for the opposite mistake](catch-up-turns-replaced-into-withdrawn.md).

**How it showed.** It shows in the joined catalogue. After a backup, the operator withdrew a model and gave its name to other weights. The restored folder, which still listed the model, signed more changes before it caught up. A node that took those calls the withdrawn version `replaced`, and a conversation that is on it may still fetch its slices. New conversations get the listed version, and the nodes that heard of the withdrawal are right.

**Cause.** `name_reused_in` is one number, and the two sides of a fork count their versions apart. No number is right for both.

**Fix.** None yet. To raise the number withdrew versions that the swarm had only replaced, which was worse. A node could instead compare the number with the one in the catalogue that listed the version, but would then call a version withdrawn that the restored folder had itself published, and end its conversations. An exact fix needs the catalogue to name the withdrawn manifests, for as long as any node may keep them.

**Meanwhile** catch up before you sign anything in a restored folder.

**Test.** `TestAJoinKeepsAVersionWithdrawnThatARestoredFolderListedAgain`, which is expected to fail.
