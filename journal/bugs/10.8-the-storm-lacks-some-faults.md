# The storm does not yet have several kinds of fault that outside tests have used to find bugs

**Open.**

**Found by** a review of the checks.

**How it showed.** No donor's files rot or vanish while it runs, no random fault lasts over 25 s, only the last turn is repeated offline, and repair is timed only on unlimited links.

**Cause.** The judge's bounds assume that every fault is shorter than half a chat's patience, and that a damaged copy stops counting at once.

**Fix.** None yet. Tests of one thing at a time cover those faults, and a random test of donors has rot and lost files.

**Meanwhile.** There is nothing for a user to do.

**Test.** None, since this is a gap in a test.
