# A conversation lost its version when its history was trimmed or edited, or after 4,096 other replies

**Fixed.**

**Found by** a reading of the code.

**How it showed.** The next turn came from the newest version.

**Cause.** One digest of the whole history was kept for each reply, in one list for all versions.

**Fix.** A reply also leaves a fingerprint of only itself and the message before it. Each version keeps its own fingerprints, for at least 15,000 replies, so chats with a new version push out none of the old one's. A history in which no reply is as the model gave it counts as a new conversation, since it cannot be told from made-up examples.

**Test.** `TestAConversationIsRecognisedAfterAStopAnEditOrARestart` and `TestFingerprintsOutliveOtherVersionsChatsAndATornWrite`
