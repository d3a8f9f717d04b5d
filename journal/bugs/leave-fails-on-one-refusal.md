# One 503 from a web server failed an importer's `leave`

**Fixed.**

**Found by** a second outside test of the fixes to donors' deletions.

**How it showed.** `leave --patience 60s` failed within a second. [Our check of imports](leave-trusts-a-dead-web-address.md) had caused it.

**Cause.** The check ran once.

**Fix.** It is repeated every 2 s until the patience has run out.

**Cost.** A `leave` that must fail takes that long.

**Test.** The script of this name. It has no Go test.
