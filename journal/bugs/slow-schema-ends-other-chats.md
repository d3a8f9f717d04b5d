# One request's tool schema ended everybody else's chats with that model

**Fixed.**

**Found by** an outside test of replies.

**How it showed.** A strict tool's schema had 40 levels that each referred twice to the next. That request got 503, and another chat broke off with `signal: killed`.

**Cause.** The validating library follows a reference afresh each time, so it had 2^40 steps to make, and cannot be interrupted. The shared process was killed to stop it.

**Fix.** `grammar/budget.go` hooks into the compiled schema. Each reference remembers its verdict on each value, so this schema, and a recursive union, take linear time and get their answer.
With `unevaluatedProperties`, `unevaluatedItems` or a dynamic reference, a verdict depends on the path, so nothing is remembered. Every schema also counts its steps, depth and time, and the validation gives up by itself. It [runs aside](../a-request-fails-alone.md).

**Cost.** The hooks rely on the library's order of work, which the tests pin. A value that is nested thousands of levels deep is refused.

**Test.** `TestAReferenceIsFollowedOnceForEachValue`, `TestAValidationGivesUpByItself`, `TestARunawayRequestLeavesTheProcessAlone`, and the script `slow-schema-ends-other-chats`.
