# A strict tool's call failed for times that its client accepts

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** A date and time with no zone, and the duration `PT1.5S`, gave a 503.

**Cause.** The validation held formats to RFC 3339, which pydantic and zod do not.

**Fix.** A time needs no zone, and a duration may be any of ISO 8601. A letter such as `ë` still does not match `\w`, although it does for pydantic: JSON Schema's patterns are JavaScript's, and other clients rely on that.

**Test.** `TestTheTimesThatPydanticAndZodAcceptAreValid`.
