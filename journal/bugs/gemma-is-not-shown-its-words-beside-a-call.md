# With Gemma 4's first template, the assistant's own words vanished from its prompt

**Fixed.**

**Found by** an outside test of the clients, with a model that recites its reply.

**How it showed.** A tool loop's prompt had 313 tokens with or without 220 bytes that the assistant had said beside a call.

**Cause.** Those words were moved into reasoning, which that template never shows. The check for lost messages ran after the move, and looked only at content. gpt-oss's words were moved in the same way, and a later system message made even Gemma's newer template drop them.

**Fix.** Probes go into the request before it is reshaped. If words are then missing, they become a turn of their own. [The decision](../checking-each-prompt.md) has the rule.

**What was tried.** Leaving the words as content does not work: the template writes them after the call's result and then ends the model's turn, so the model would write the user's next message.

**Cost.** With that template, each such turn is followed by `...` from the user.

**Test.** `TestEveryPartOfARequestIsInItsPrompt`.
