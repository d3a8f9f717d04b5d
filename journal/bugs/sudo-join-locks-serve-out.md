# `sudo kestrel join` or `run` in a stopped service's folder left `chatter/` to root

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** `serve` then could not start as its own user.

**Cause.** A node's folders and slices were made with no regard to the owner of the data folder.

**Fix.** When root's command ends, it gives what it has made in `chatter/` and `donor/` to that owner. It leaves files that have a second name, and a command that is killed leaves everything until the next one ends.

**Test.** `TestCommandsThatRootRunsLeaveTheFolderToItsOwner`.
