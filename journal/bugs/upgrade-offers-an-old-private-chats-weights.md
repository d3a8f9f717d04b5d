# After an upgrade from 55b2be3, any member could confirm the prompt of a private chat

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** After the upgrade, `serve` offered the 38 slices of a chat that had been run with `--private`.

**Cause.** That release left no mark of a private chat, and a folder with no mark was taken for public.

**Fix.** Before a library of format 1 is moved, every expert of an incomplete model is recorded as private. The usual note says how to end that.

**Cost.** A user of that release who never chatted in private stops uploading too, until `rm`, or until `chatter/private` is deleted. A folder that a later build has already upgraded cannot be told apart.

**Test.** `TestAFolderOfFormatOneIsPrivateIfItHasAPartOfAModel`
