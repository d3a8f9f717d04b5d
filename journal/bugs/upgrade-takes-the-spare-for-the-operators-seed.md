# After the upgrade, a spare was taken for the operator's seed

**Fixed.** No release had it.

**Found by** an outside test of [the rule for confirming](../when-a-catalogue-is-confirmed.md).

**How it showed.** With the spare off, nothing was confirmed, and publishers were refused.

**Cause.** Earlier programs listed a seed that had a new key last, so the spare came first.

**Fix.** A seed on the first tracker's machine counts too.

**Test.** `TestASpareSeedIsNotTheOperators`.
