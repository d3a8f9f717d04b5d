# The test of diskless strangers had been changed to enrol its donors

**Fixed.**

**Found by** an outside review of the tests.

**How it showed.** It passed, while [strangers could still have copies deleted](1.8-strangers-have-copies-evicted.md) in a swarm with the default settings.

**Cause.** Enrolment was added as the fix, and the case without it was dropped.

**Fix.** The case without enrolment is back, beside the other.

**Test.** `TestDisklessNamesDoNotDeleteRealCopiesWhereNobodyIsEnrolled`.
