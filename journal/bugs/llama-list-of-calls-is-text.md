# Llama's JSON list of calls was passed on as text

**Fixed.**

**Found by** an outside test of [the fix for quoted JSON](quoted-json-becomes-a-call.md).

**How it showed.** No tool ran, and the status was 200.

**Cause.** That fix took even a closing bracket for a sentence that goes on.

**Fix.** A bracket, a comma or a closing tag such as `</function_call>` after a call is no sentence. A full stop still is, since running a call that was only quoted is the worse mistake.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
