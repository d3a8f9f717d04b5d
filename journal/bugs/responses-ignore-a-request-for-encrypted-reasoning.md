# A client that asked for encrypted reasoning lost the model's reasoning

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** With `store: false`, Vercel AI's provider asks for `reasoning.encrypted_content`. It got none, and left the reasoning out of a tool loop's next request.

**Cause.** `include` was taken for a field that cannot change a reply.

**Fix.** Reasoning has a dummy `encrypted_content` if the request asks for it. The text comes back in the summary, as before.

**Test.** `TestReasoningHasWhatClientsNeedToSendItBack`
