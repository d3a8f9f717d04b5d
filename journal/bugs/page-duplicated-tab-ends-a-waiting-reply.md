# Duplicating a tab whose message was waiting made one tab end the other's reply

**Fixed.**

**Found by** an outside test of [the fix for a waiting message](page-reload-drops-a-waiting-message.md).

**How it showed.** The reply ended after a few words, with an error.

**Cause.** Both tabs asked for the reply. The second was refused, and then deleted it.

**Fix.** A request for a reply that is already under way follows that reply.

**Test.** `TestAReplyThatIsAskedForTwiceIsComputedOnce`
