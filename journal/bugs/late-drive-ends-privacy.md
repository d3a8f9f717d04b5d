# One command while the drive of the slices was away ended privacy for good

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** With `chatter/slices` on a drive that was not mounted, `list` deleted `chatter/private`. When the drive was back, `serve` gave a stranger the weights of a private chat.

**Cause.** An empty or missing folder was taken to mean that every private slice had been deleted.

**Fix.** A private chatter puts an empty file with a random name among its slices, and names it in `chatter/private`. Only a folder that has that file can end privacy. A folder of an earlier version gets the file at its first start with the drive.

**Cost.** A user who deletes the folder of slices by hand stays private until they delete `chatter/private` too. Each `run` says so.

**Test.** `TestPrivacyOutlastsAStartWithoutTheDrive`.
