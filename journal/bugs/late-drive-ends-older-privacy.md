# A first start without the drive still ended the privacy of an earlier version's folder

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** After an upgrade, the first command ran while the drive of the slices was away. It deleted `chatter/private`, and a stranger later got the weights of the private chat.

**Cause.** [The fix for a late drive](late-drive-ends-privacy.md) trusted any folder if `chatter/private` named no mark.

**Fix.** Without a mark, a folder that has no slices keeps privacy, and is not marked.

**Cost.** A user who removed every model just before the upgrade stays private, and each `run` says how to end that.

**Test.** `TestAnEarlierVersionsPrivacyOutlastsAFirstStartWithoutTheDrive`.
