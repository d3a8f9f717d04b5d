# The seed announced a replacement that it could not serve

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A model was replaced while `host` was stopped, and `host` started before the new file's drive was mounted. New chats failed, although three donors had the earlier version.

**Cause.** The seed offered the folder's catalogue whether or not it could open the files.

**Fix.** The seed then signs and offers an interim catalogue, as urgent commands do while it is down. That has every other change, and the earlier version of each model that has been replaced. The folder's own follows once the files can be opened.

**Cost.** Other replacements wait with the one whose file is away.

**Test.** `TestTheSeedAnnouncesNoReplacementWhoseFileIsAway`, and the script of this name.
