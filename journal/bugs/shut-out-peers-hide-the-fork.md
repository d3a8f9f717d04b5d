# In a closed swarm, volunteers whose invites were newer than a restored backup could not report the fork

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** They were refused as uninvited, and `catch-up` said that nothing was missing.

**Cause.** A refused peer offered its catalogue only if its version was higher.

**Fix.** `Denied` has the catalogue's digest, and the peer offers any other catalogue.

**Test.** `TestChangesInARestoredFolderUndoNothing`.
