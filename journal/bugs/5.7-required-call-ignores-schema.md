# A required call ignored most of its schema in families that write arguments between tags

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** For Qwen3.5, GLM and DeepSeek V4, strings broke their `pattern`, `maxLength`, `const` and `format`, and parameters behind a `$ref` gave no arguments.

**Cause.** A raw string's grammar allowed any text, and only the top level's `properties` were read.

**Fix.** Raw strings and JSON strings get their grammar from the same code, the top level is resolved like any other, and the finished call is validated.

**Test.** `TestARequiredCallBetweenTagsObeysItsWholeSchema`.
