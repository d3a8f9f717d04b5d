# A recursive union still failed if its operands came in different orders

**Fixed.**

**Found by** an outside test of [the fix for nested unions](nested-union-freezes-the-model.md).

**How it showed.** A reply of 21 tokens failed after 11 s, with advice to simplify the schema.

**Cause.** Two unions counted as the same only if their alternatives were in one order, so the members that held them were not merged.

**Fix.** The order within `anyOf` and `oneOf` is ignored. An `allOf` of one part counts as that part.

**Cost.** None.

**Test.** `TestANestedUnionHasOneReading`, and the script `reordered-union-is-not-merged`.
