# A string still arrived as a number under five kinds of schema

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** They were a union of objects, an enum of numbers with the type string, a type such as `STRING`, `patternProperties`, and a `$ref` to an `$id`.

**Cause.** The parser did not find the type there, and then took whatever was valid JSON.

**Fix.** It finds the type in each. In a union, the call's other arguments choose the alternative.

**Test.** `TestAnArgumentHasTheTypeThatItsSchemaGives`, `TestAnotherArgumentCanTellAnArgumentsType`.
