# Mistral's models refused a conversation that opens with the assistant's greeting

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A history that began with "How can I help?", or was trimmed to begin with a reply or a call, got a 400.

**Cause.** `alternating` fixed a repeated speaker, but not the first speaker.

**Fix.** If the template refuses a conversation, a user's `...` is put before an opening reply.

**Cost.** None.

**Test.** `TestTheAssistantMaySpeakFirst`, and the script `opening-greeting-is-refused`.
