# A second terminal's conversation failed with no remedy once the first had left

**Fixed.**

**Found by** an outside test of the terminal.

**How it showed.** Each message got "lost the connection", until some other `run` or `serve` was started.

**Cause.** The second conversation uses the first one's chatter, and the error did not say how to get another.

**Fix.** The error says to start `kestrel serve` and to type `/retry`. The conversation does not start a chatter itself, since that would keep a service that is being restarted out of its data folder.

**Test.** `TestAConversationKeepsThePrivacyOfTheServeThatItBeganWith`.
