# A conversation that opened with a common greeting still changed version after a short stop

**Fixed.**

**Found by** an outside test of [the fix for a short stop](short-stop-changes-version.md).

**How it showed.** Both versions had given the greeting, and the new one answered the third turn.

**Cause.** A short opening was ignored once any whole reply was recognised, even an earlier one.

**Fix.** The opening of a later reply chooses among the versions that the whole replies point to. If it points to another, the turn is refused.

**Test.** `TestTheVersionThatKnowsMostOfAConversationGoesOn`
