# Publishing any model ended old conversations that had a picture

**Fixed.**

**Found by** an outside test of a record of clients' requests.

**How it showed.** They got 503, while a donor had every slice.

**Cause.** A projector that only a replaced version named was withdrawn as spare.

**Fix.** It stays listed while a replaced version names it. Staging it under its one name was rejected, since stored catalogues have the second name already.

**Cost.** Donors may keep one more projector for each model.

**Test.** `TestAProjectorStaysUntilTheLastVersionThatNeedsItIsWithdrawn`, and the script `publish-withdraws-an-old-conversations-projector`.
