# A full stand-in hung up on a visitor in the middle of a manifest

**Fixed.**

**Found by** an outside review of the network's fixes.

**How it showed.** A visitor that read 10 kB a second got a fifth of a 500 kB manifest, and would have begun again at its next visit.

**Cause.** A visit ended after 10 s, whatever was being sent.

**Fix.** The 10 s start again when a visitor's first manifest has been sent.

**Test.** `TestAVisitLastsUntilOneManifestHasBeenSent`.
