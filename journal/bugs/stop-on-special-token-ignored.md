# A stop string that is a control token was ignored

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** With a stop of `<|user|>`, the model's imagined next turn was joined to the reply.

**Cause.** The parser removed control tokens before the stop strings were looked for.

**Fix.** A control token that is part of a stop string is removed only afterwards.

**Test.** `TestAControlTokenCanBeAStopString`.
