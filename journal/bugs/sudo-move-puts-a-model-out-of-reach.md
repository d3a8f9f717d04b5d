# Root's `export --move` could put a model where the data folder's owner cannot read it

**Fixed.**

**Found by** a review of [a related fix](sudo-move-on-a-linked-drive-hides-the-model.md).

**How it showed.** A move into a folder that only root can enter succeeded, and emptied a cache that belonged to another user.

**Cause.** Only root read the new file back.

**Fix.** Before it writes any weights, root tests the new file in a process of that user, and refuses if it is unreadable. Comparing permission bits would have refused a folder that an ACL opens.

**Cost.** None. What a confined service cannot see is not detected.

**Test.** `TestRootMovesNoModelOutOfItsOwnersReach`
