# After a stopped reply, a conversation went on with other weights

**Fixed.**

**Found by** an outside test of the clients, and by a recorded storm.

**How it showed.** The operator replaced the model, the user stopped a reply and kept its start, and the next turn came from the new version.

**Cause.** A reply was remembered only if it ended well, and only the last reply was looked up, by its whole text.

**Fix.** A reply leaves fingerprints of its opening before the client has that text, and every earlier reply is looked up, the latest first. The terminal and the page name their version as `NAME~VERSION`.

**Test.** `TestAConversationIsRecognisedAfterAStopAnEditOrARestart` and `TestAFailedRetryKeepsTheReplyAndItsVersion`
