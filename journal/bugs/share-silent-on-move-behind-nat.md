# `share` did not say when the provider moved the home behind its own NAT

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The link was dead, and nothing was printed.

**Cause.** Every address that is not public was taken for a line that is down.

**Fix.** Only an error or 0.0.0.0 is.

**Test.** `TestAMoveBehindAnotherNATIsTold`.
