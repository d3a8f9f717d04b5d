# Schemas with pydantic's own names for bounds were refused

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** A bound on a union, or after a validator, is written as `ge` or `gt`, and got a 400.

**Cause.** Only JSON Schema's keywords were understood.

**Fix.** `ge`, `gt`, `le` and `lt` are read as bounds, and enforced.

**Test.** `TestEveryKeywordHoldsBesideEveryOther`.
