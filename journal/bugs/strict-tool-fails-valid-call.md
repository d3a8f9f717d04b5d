# A strict tool's call fails when a letter such as `ë` meets `\w` in a pattern from pydantic

**Open.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** A date and time with no zone, the duration `PT1.5S`, and "Zoë" under the pattern `^\w+$` each gave a 503, although the client accepts them. Only the last still does.

**Cause.** The validation held formats to RFC 3339, which pydantic and zod do not. JSON Schema's patterns are JavaScript's, in which `\w` is only ASCII, but pydantic means any letter.

**Fix.** A time now needs no zone, and a duration may be any of ISO 8601. The pattern was left. A request does not say which meaning it has in mind, and the wider one would let through calls that break the schema for every other client. A grammar would cut the name short without a sign, which is worse than the error.

**Meanwhile.** Write `[\p{L}\p{N}_]` in the pattern, or leave `strict` off.

**Test.** `TestTheTimesThatPydanticAndZodAcceptAreValid`.
