# A limit that cuts a quotation with a doubtful opening makes its call

**Open.** A client should ask before it runs a tool that can do harm.

**Found by** a scripted model.

**How it showed.** The reply was `It says: '10 steps: run`, a call on a line of its own, and later the closing mark. Whole, it fails. A limit on tokens or a stop string before that mark makes the call.

**Cause.** Up to the cut, the reply has the same form as a meant call after `the '24 report`, `the 'docs' folder` or a mention of three backticks.

**What was tried.**

| attempt | result |
|---|---|
| fail every such reply | That [fails meant calls](loose-mark-fails-a-meant-call.md) which 82c33128 made |
| let the model go on unseen, for up to 256 tokens past a limit | Commit 2692e0b0 has it, and judged all five scripted replies rightly at three cuts each. We took it out: it downloads experts for text that nobody sees, a stop string no longer ends the work at once, and at the end of the context it can only fail |

**Test.** `TestALimitMakesNoCallOfADoubtfulQuotation`, which is expected to fail.
