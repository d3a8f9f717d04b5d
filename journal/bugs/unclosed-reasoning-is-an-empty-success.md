# `run` wrote nothing and succeeded if the model ended within its reasoning

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The template had opened the reasoning, and the model answered without closing it. `kestrel run MODEL PROMPT > file` wrote nothing, said nothing and exited 0.

**Cause.** Reasoning goes only to a terminal, and a reply with no content counted as a success.

**Fix.** Where the output is no terminal, such a reply is an error that says what happened. A reply that `--max-tokens` has ended is still a success.

**Test.** `TestAPipeIsToldOfAReplyThatHasOnlyReasoning`
