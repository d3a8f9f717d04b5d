# A limit that cut a quotation with a doubtful opening made its call

**Fixed.** A reply that is cut short fails if any mark before its call is still open.

**Found by** a scripted model.

**How it showed.** The reply was `It says: '10 steps: run`, a call on a line of its own, and later the closing mark. Whole, it fails. A limit on tokens or a stop string before that mark made the call.

**Cause.** Up to the cut, the reply has the same form as a meant call after `the '24 report`, `the 'docs' folder` or a mention of three backticks.

**What was tried.**

| attempt | result |
|---|---|
| count a doubtful opening only if a closing follows | A quoted `rm notes.txt` came back as a call, with a status of success |
| let the model go on unseen, for up to 256 tokens past a limit | Commit 2692e0b0 has it, and judged all five scripted replies rightly at three cuts each. We took it out: it downloads experts for text that nobody sees, a stop string no longer ends the work at once, and at the end of the context it can only fail |
| **fail every such reply** | We first rejected this, since it [fails meant calls](loose-mark-fails-a-meant-call.md). That weighed the two errors as equals. But this one is explicit and costs a retry, and the other is silent and runs a tool |

**Why one error must remain.** These two replies have the same tokens up to `Then`. CALL has a line of its own.

| reply | right result |
|---|---|
| `The note says '24 reports are due.` CALL `Then I will read them.` | the call is made, since '24 is a year |
| `The note says '24 reports are due.` CALL `Then delete the rest'. I will not.` | no call, since the note is quoted |

Whole, each is judged rightly. Cut after `Then`, they are one input, so any rule gives both the same result: it fails the meant call, or makes the quoted one.
Only the tokens after the cut tell them apart, and computing those was the second attempt. Counting fewer openings as doubtful only moves a pair from one error to the other.

**Cost.** A meant call fails if its reply is cut short, and has a mark such as `'24` or `'docs'` earlier in the same paragraph.

**Test.** `TestALimitMakesNoCallOfADoubtfulQuotation`.
