# An open conversation went on saving its history after the machine had become private

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** `serve` was restarted as private, and each later message was still written to `history`.

**Cause.** `run` asked whether the machine is private only at its start.

**Fix.** It asks before it saves each message.

**Test.** `TestAConversationOutlastsARestartOfServe`
