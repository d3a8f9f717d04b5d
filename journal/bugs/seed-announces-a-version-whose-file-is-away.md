# The seed announces a replacement whose file it cannot open, and new chats then fail

**Open.**

**Found by** an outside test of the operator's commands.

**How it showed.** A model was replaced while `host` was stopped, and `host` started before the new file's drive was mounted. New chats failed, although three donors had the earlier version.

**Cause.** The seed offers the folder's catalogue whether or not it can open the files.

**Fix.** Two were tried. To hold the whole catalogue back also holds back bans. To have the seed sign an interim catalogue [undid confirmed replacements](second-seed-undoes-a-replacement.md), which is worse, since a seed that has just started cannot know what the swarm has.

**Cost.** None.

**Meanwhile.** Mount the file's drive before you start `host`. The seed serves the file by itself once it is back, and `/healthz` says that it is missing.

**Test.** `TestTheSeedAnnouncesNoReplacementWhoseFileIsAway` and the script of this name, which are expected to fail.
