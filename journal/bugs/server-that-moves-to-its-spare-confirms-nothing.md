# A server that moved to its spare machine confirmed nothing

**Fixed.** No release had it.

**Found by** an outside test of [the rule for confirming](../when-a-catalogue-is-confirmed.md).

**How it showed.** The server died, and the operator ran `host` beside the spare seed. No reply was ever confirmed.

**Cause.** The dead seed was still the first in the catalogue.

**Fix.** A seed on the first tracker's machine counts too.

**Test.** `TestASpareSeedIsNotTheOperators`.
