# `catch-up --dry-run` did not show that a donor had been revoked

**Fixed.**

**Found by** reading, in an outside test that followed the guides.

**How it showed.** A thief enrolled a donor by its id, revoked it, and took it off the enrolled list. The donor was shut out, and the dry run printed nothing.

**Cause.** The comparison listed only the valid invites and the enrolments.

**Fix.** It lists the revoked donors too, and the declared thefts.

**Cost.** None is known.

**Test.** `TestADryRunShowsTheRevocationOfADonorThatWasNeverEnrolled`.
