# A call between fences was made if the first stood amid a line, before a space

**Fixed.**

**Found by** an outside test of [the second fix for quoted calls](marked-quotation-still-makes-the-call.md), which had caused it.

**How it showed.** The model declined a call and showed it so, and the call was made.

**Cause.** To pass over a mention of fences, such backticks opened nothing at all.

**Fix.** They open a block if only a language follows them, and otherwise inline code. A fence that begins a line does not close that inline code before the call, but opens a block.

**Cost.** None.

**Test.** `TestACallWithinAQuotationIsNotMade`, and the script `spaced-fence-makes-the-quoted-call`.
