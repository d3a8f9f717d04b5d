# Under a low cap, a manifest's debt failed a chat with a web model

**Fixed.** No release had it.

**Found by** `TestAWebServerFeedsAChatUnderALowCap`, after [a chat had stopped paying for its manifest in advance](lifted-cap-still-holds-a-manifest-back.md).

**How it showed.** At 10 kbit/s with a patience of 3 s, the chat failed with "the model's web server sent no whole slice". None of 24 runs passed.

**Cause.** A fetch may wait for the cap for four chunks' time, or for what was owed when it began. The manifest's debt used all of that. A web slice is verified only when it is whole, so nothing renewed it, and the pauses between its chunks counted as silence.

**Fix.** The first bytes of a web slice renew that time, once. All of 12 runs passed.

**What failed.** Adding the debt to the four chunks passed too, but let every fetch wait longer than `TestWaitingForTheOwnersCapDoesNotUseUpPatience` allows.

**Test.** The test that found it, and `TestAManifestsDebtLeavesAWebSliceItsTimeUnderTheCap`.
