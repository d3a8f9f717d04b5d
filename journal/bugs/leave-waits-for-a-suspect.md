# `leave` waited for ever while a new donor that had failed its audit was online

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** With `--patience 10s` it was still waiting after 200 s, beside a healthy seed.

**Cause.** The tracker took any donor on probation that had delivered its trial for an heir, and the hand-over had no limit.

**Fix.** An heir must be neither a suspect nor silent, and `leave` stops waiting when nobody has fetched anything for 90 s.

**Test.** `TestALeavingDonorDoesNotWaitForANewDonorThatIsASuspect`.
