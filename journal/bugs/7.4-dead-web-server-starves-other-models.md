# One model's dead web server stopped other models from getting copies, and new donors from passing probation

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** After 200 s, 57 of a new model's 60 slices had no copy, with the seed idle. `status` never said `no source`.

**Cause.** Orders from every web server shared the seed's eight places, and each dead one held its place for a minute. Trials always came from the catalogue's first model.

**Fix.** The seeds, and each model's web server, have a window of their own. After four failures in a row a server gets one order at a time, and its slices count as `no source`. Trials come from a web server only if nobody else has a slice to give, and models take turns.

**Test.** `TestADeadWebServerHoldsBackNoOtherModel` and `TestTrialsComeFromTheSeedBeforeAWebServer`.
