# Tool results were paired with calls by position

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** The model was told that one tool gave another's result, if results were named only by `tool_name`, or if only the second call was answered. Anthropic's `is_error` was dropped.

**Cause.** The nth result was given the nth call's id, and the APIs did not read those two fields.

**Fix.** A result is matched by id, then by name, then by order. One that matches no call is refused, and an unanswered call among answered ones gets a result that says so. A failed result begins with words that say so.

**Test.** `TestAResultIsShownAsThatOfItsOwnCall`, `TestFieldsAreHonouredAtEveryDepth`.
