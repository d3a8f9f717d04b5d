# Clients of Anthropic's streams lost the model's reasoning

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Vercel AI's provider left the reasoning out of a tool loop's next request, and pi-ai sent it back as text. The prompt then differed from that of a client that does not stream. pi-ai's changed reply was no longer recognised, so its conversation could change version.

**Cause.** The dummy signature came only at the start of the block. In a stream, clients take it from a `signature_delta`.

**Fix.** Each block of thinking ends with that event.

**Test.** `TestReasoningHasWhatClientsNeedToSendItBack`
