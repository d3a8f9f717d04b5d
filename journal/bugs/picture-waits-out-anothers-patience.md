# A request with a picture hung far beyond its patience while a terminal waited for the projector

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** With a patience of 5 s, a request by the API had no answer after 60 s. A terminal's conversation was waiting for the projector's weights, as it may for half an hour.

**Cause.** The first request held a lock for the projector's whole download.

**Fix.** There is no lock. Each request that finds the engine without its projector fetches and sends it, and the exchange shares the downloads. The engine's process takes the parts from whichever sender is ahead, and refuses one that would leave a hole. See [a turn acquires its projector](../a-turn-and-its-projector.md).

**Cost.** Requests that come together each copy the projector to the engine.

**Test.** `TestAPictureDoesNotWaitForAnothersDownload`.
