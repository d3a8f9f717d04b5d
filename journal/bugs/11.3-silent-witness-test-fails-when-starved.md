# `TestSilentWitnessIsPassedOver` could fail on a starved machine

**Fixed.**

**Found by** a run of the tests with very little CPU.

**How it showed.** It said that the silent witness had not been asked.

**Cause.** The eviction could end, with the fourth witness's proof, before the first challenge had arrived.

**Fix.** The fourth witness answers only once the first has been asked. The test demands all that it did.

**Test.** `TestSilentWitnessIsPassedOver`.
