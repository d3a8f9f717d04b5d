# Enrolling one donor in a restored folder made 300 unenrolled donors trusted again

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `catch-up` enrolled the whole batch.

**Cause.** The new invite joined the backup's batch, whose entry became the precaution.

**Fix.** It gets an entry of its own, and no earlier batch is ever a precaution.

**Cost.** None.

**Test.** `TestOneEnrolmentInARestoredFolderTrustsNoOtherInvite`, and the script `one-enrolment-trusts-a-whole-batch-again`.
