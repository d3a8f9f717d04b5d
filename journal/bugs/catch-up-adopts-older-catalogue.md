# `catch-up` could take the folder back to an older charter

**Fixed.**

**Found by** a reading of the code, in an outside test of the operator's commands.

**How it showed.** A catalogue under an earlier charter named the folder's own among its ancestors. `catch-up` adopted it, and so lost the root key's later change of trackers.

**Cause.** The list of ancestors was believed, although whoever has a signing key can write anything in it.

**Fix.** Only a higher version is adopted. Any other is joined, which keeps the newer charter.

**Test.** `TestAnOlderCatalogueCannotClaimToBeNewer`.
