# An import after an offline chat made a machine private

**Fixed.**

**Found by** an outside comparison with 82c33128.

**How it showed.** After a chat through `serve --offline` that added no weights, `import --copy` ended all uploads.

**Cause.** Every slice that was added after the first chat counted as a chat's.

**Fix.** A slice that an import is copying begins no privacy, since the file chose it and not the prompt. Once privacy has begun, such slices count as before.

**Cost.** None.

**Test.** `TestACopyAfterAnOfflineChatBeginsNoPrivacy`.
