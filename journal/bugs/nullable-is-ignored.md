# `nullable: true` was ignored

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** With zod 3, null could not be written, arrived as "null", or failed a strict call.

**Cause.** The keyword is not JSON Schema's, and was taken for an annotation.

**Fix.** It allows null in the grammar, in an argument's type and in the validation.

**Test.** `TestEveryKeywordHoldsBesideEveryOther`, `TestAnArgumentHasTheTypeThatItsSchemaGives`.
