# After a restart the cache evicted the model that was used last, and kept one that was never used

**Fixed.**

**Found by** an outside test of the commands and the chat programs.

**How it showed.** With room for two models, a third pull evicted the one that had just answered a chat. Every `kestrel run` is a restart.

**Cause.** The order of use was only in memory, and the order of arrival stood in for it.

**Fix.** A chatter saves the order every 30 s and at its exit.

**Cost.** The file `chatter/last-used` is new, with 8 bytes for each slice. A private chatter writes none, since it would show which experts the latest chats used, and so still goes by arrival after a restart.

**Test.** `TestTheOrderOfUseOutlivesARestart`.
