# A forced takeover confirmed a withdrawn model if its tracker started before its seed

**Fixed.** No release had it.

**Found by** an outside test of [the rule for confirming](../when-a-catalogue-is-confirmed.md).

**How it showed.** With one of five enrolled donors, a newcomer got the model as confirmed. Under `host` it did not.

**Cause.** The tracker had no catalogue at its first tick, so nobody was enrolled, and it noted for good that it had met most of them.

**Fix.** That is noted only while somebody is enrolled.

**Test.** `TestWhereDonorsAreEnrolledOnlyMostOfThemBearASeedOut`.
