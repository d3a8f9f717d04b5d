# A string argument became a number or null when its type was behind a reference

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** The model wrote the version `3.10`, and the client got the number 3.1.

**Cause.** The parser looked for `type` only in the property and its direct alternatives.

**Fix.** The parser uses the shapes from which the grammar is made, which follow `$ref`, `allOf`, `enum`, `const` and `additionalProperties`.

**Test.** `TestAnArgumentHasTheTypeThatItsSchemaGives`.
