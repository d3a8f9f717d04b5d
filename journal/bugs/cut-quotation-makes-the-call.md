# A quoted tool call was made if the limit on tokens fell before the quotation's end

**Fixed.**

**Found by** an outside test of replies, with a scripted model.

**How it showed.** The model showed a call in a block of code, and `max_tokens` ended the reply after two of the three closing backticks. The call was made.

**Cause.** Only a whole closing fence told the parser that there had been a quotation.

**Fix.** A reply that is cut short fails if a [quotation](quoted-call-is-made.md) that was open at a call is still open. To look for half a fence would not have done, since the limit can fall straight after the call.

**Cost.** A reply also fails if the model forgets to close a block of code, then calls a tool, and then reaches the limit.

**Test.** `TestNoLimitOnTokensMakesAQuotedCall` tries every limit in 24 quotations, for six families. The script is `cut-quotation-makes-the-call`.
