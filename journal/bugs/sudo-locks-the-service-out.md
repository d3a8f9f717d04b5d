# After `sudo kestrel config` or `sudo kestrel rotate-key`, the packaged service never started again

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** At its next start, `host` could not read `config.toml`, or its new keys.

**Cause.** The new files belonged to root.

**Fix.** That of [the files that `sudo` left](sudo-leaves-unreadable-files.md).

**Test.** `TestCommandsThatRootRunsLeaveTheFolderToItsOwner`.
