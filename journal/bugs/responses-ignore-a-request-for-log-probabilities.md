# A request for log probabilities in `include` was ignored

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** The response came with status 200 and an empty list of them.

**Cause.** `include` was taken for a field that cannot change a reply.

**Fix.** That value is refused, and the error names the field.

**Test.** `TestAResponseIsNotGivenWithoutTheLogProbabilitiesThatItAsksFor`
