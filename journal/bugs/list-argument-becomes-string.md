# A list for a parameter that may be a list or a string arrived as a string

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** The client got one string of JSON text, which passed the schema.

**Cause.** The parser made a string of any value but null, if the schema allowed a string.

**Fix.** Text that is JSON of another type that the schema allows is taken for that type, unless an enum lists it as a string.

**Test.** `TestAnArgumentHasTheTypeThatItsSchemaGives`.
