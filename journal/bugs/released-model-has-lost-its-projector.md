# After `release`, a model could see no picture

**Fixed.**

**Found by** an outside test of a record of clients' requests.

**How it showed.** A version was staged with a projector, another was published directly, and the first was released. Pictures then got 404.

**Cause.** A staged version's projector avoided the released one's name, but not the other way round.

**Fix.** Each avoids the other's name, and no publish may replace a projector that a listed or staged version needs.

**Cost.** None.

**Test.** `TestAProjectorIsSignedOnlyWithItsModel`, and the script `released-model-has-lost-its-projector`.
