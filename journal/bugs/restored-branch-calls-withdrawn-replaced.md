# A node that joined a restored server before `catch-up` could count a withdrawn version as replaced

**Fixed.**

**Found by** a review of [the fix for the opposite mistake](catch-up-turns-replaced-into-withdrawn.md).

**How it showed.** It shows in the joined catalogue. After a backup, the operator withdrew a model and gave its name to other weights. The restored folder, which still listed the model, signed more changes before it caught up. A node that took those calls the withdrawn version `replaced`, and a conversation that is on it may still fetch its slices. New conversations get the listed version, and the nodes that heard of the withdrawal are right.

**Cause.** `name_reused_in` is one number, and the two sides of a fork count their versions apart. No number is right for both.

**Fix.** The catalogue [names the withdrawn manifests](../retired-versions.md), and a join takes their union. To raise the number instead had withdrawn versions that the swarm had only replaced, which was worse.

**Cost.** About 160 bytes of catalogue for each of the last 256 retired versions. An earlier build refuses to sign a catalogue that has any.

**Test.** `TestAJoinKeepsAVersionWithdrawnThatARestoredFolderListedAgain`, and the others in `publish/retired_test.go`.
