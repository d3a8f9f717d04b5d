# In a required call, an optional string arrived with a second pair of quotes

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** With Qwen3.5, Qwen3-Coder or GLM, a parameter that may be a string or null arrived as `"\"celsius\""`.

**Cause.** The grammar and the parser each had their own rule for whether an argument is a string. The grammar forced JSON, and the parser took that for raw text.

**Fix.** A schema is read once, and multiplied out into shapes. The grammar and the parser both ask those shapes which types are allowed, and the grammar lets any string be written raw.

**Test.** `TestARequiredCallBetweenTagsObeysItsWholeSchema`.
