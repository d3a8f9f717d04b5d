# After a rollback to a snapshot, the server took back a replacement that had gone out

**Fixed.**

**Found by** reading the operator's commands, and then shown by a test.

**How it showed.** The snapshot was taken while a replacement waited for the seed. After the rollback the new file was away, and nodes that had the replacement accepted the earlier version again.

**Cause.** Only a file's time of change told the folder that [the version might have been announced](seed-announces-a-version-whose-file-is-away.md), and a snapshot keeps that time.

**Fix.** A node refuses an interim catalogue that holds back a version which it has as released, and reports the conflict. The seed then sees that the version has gone out, and announces the folder's own catalogue, which follows both. No `catch-up` is needed.

At first any node with that version refused. But when the operator goes back to an earlier version, that is every node which has been away since. So the catalogue also says after which version the wait began, and only a node with a later one refuses.

Nodes of 82c33128 know no such rule. So those ancestors are named in the list that they do not read, and they refuse it too. Signing it as a branch of its own was rejected, because `catch-up` needs the true ancestors.

**Cost.** A node that refuses the interim catalogue gets its bans only with the next one.

**Test.** `TestAnInterimCatalogueFromASnapshotTakesNoReplacementBack`, and the script `snapshot-holds-back-what-has-gone-out`.
