# An importer with a low `max-download` could not leave

**Fixed.**

**Found by** a second outside test of the fixes to donors' deletions.

**How it showed.** `leave --patience 5m` failed after 21 s. [Our check of imports](leave-trusts-a-dead-web-address.md) had caused it.

**Cause.** The web server had 20 s to send a slice.

**Fix.** It has as long as bytes keep coming.

**Cost.** None.

**Test.** The script of this name. It has no Go test.
