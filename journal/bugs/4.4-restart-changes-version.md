# After `serve` restarted, a conversation went on with new weights

**Fixed.**

**Found by** a reading of the code, and shown by an outside test of the clients.

**How it showed.** The first turn came from the old version and the second from the new, though the old was wholly on the disk.

**Cause.** The versions of conversations were kept only in memory.

**Fix.** Fingerprints are appended to a file for each version, and synced at the end of a reply. A private machine saves none, so there only clients that name their version, as ours do, keep it across a restart, and [the others are refused](private-restart-changes-version.md). A conversation whose version has been deleted fails, and says to start a new one.

**Cost.** Each reply ends with one sync, and each version takes up to 2.6 MB of disk. Somebody who can read the data folder can confirm a guess at a conversation, unless the machine is private.

**Test.** `TestAConversationIsRecognisedAfterAStopAnEditOrARestart` and `TestAPrivateChatterSavesNoFingerprintOfAConversation`
