# A strict tool's call failed although pydantic or zod, which wrote its schema, accept it

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** A date and time with no zone, the duration `PT1.5S`, and "Zoë" under the pattern `^\w+$` each gave a 503.

**Cause.** The validation held formats to RFC 3339, which pydantic and zod do not. JSON Schema's patterns are JavaScript's, in which `\w` is only ASCII, but pydantic means any letter.

**Fix.** A time needs no zone, and a duration may be any of ISO 8601. In a schema that pydantic has written, `\w` takes any letter, both in the validation and in a grammar. Such a schema is known by the titles that pydantic makes from the properties' names, and by its sorted keywords. In any other, "Zoë" does break the pattern, and the call still fails. That includes a schema from which a client has removed pydantic's titles.

**Test.** `TestTheTimesThatPydanticAndZodAcceptAreValid` and `TestAPatternMeansWhatItsWriterMeans`
