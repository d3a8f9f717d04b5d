# A conversation lost its privacy when `serve` was restarted or suspended

**Fixed.**

**Found by** an outside test of the terminal.

**How it showed.** A conversation began through `serve --private`, which was restarted without that flag before it had fetched anything. The conversation went on in public without a word, as did one that began through `serve --offline`. And while a private `serve` was suspended, a typed message was saved in `history`.

**Cause.** The conversation knew only its own flags, and took a process that did not answer for one that was not private.

**Fix.** A command takes over `private` and `offline` from the process that it works through, and refuses a successor that lacks them. If that process does not answer, its mark in the data folder says whether it is private.

**Cost.** To go on without those settings, start a new conversation.

**Test.** `TestAConversationKeepsThePrivacyOfTheServeThatItBeganWith`, `TestNoHistoryIsKeptWhileAPrivateServeIsSuspended`.
