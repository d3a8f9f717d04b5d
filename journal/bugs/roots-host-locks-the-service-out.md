# Root's `host` left a new `seed/` to root, and the service did not start

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The data folder was a service's, and had no `seed/`, as after a lost key.

**Cause.** A file inherits its folder's owner, but the nodes' own folders did not. Only chatters and donors gave theirs back.

**Fix.** A tracker and a seed give their folders to the data folder's owner too, once they have started and again when they stop.

**Cost.** None.

**Test.** `TestRootsHostLeavesNothingThatTheFoldersOwnerCannotUse`.
