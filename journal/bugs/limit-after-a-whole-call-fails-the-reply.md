# A whole call after "Let me look..." failed if a limit or a stop ended the reply

**Fixed.**

**Found by** an outside test of [an earlier fix](call-in-closed-quotation-marks-is-made.md), before any release had it.

**How it showed.** The client got 503, though no quotation was open.

**Cause.** An ellipsis, or no mark at all, counted as an unfinished sentence, and a cut counted as going on.

**Fix.** An ellipsis at the end of a line finishes a sentence. A cut casts no doubt on a call that begins its line after words or an emoji, unless those are one word or all capitals. Without that exception, a second reading found, a cut made the call after `BEGIN`.

**Cost.** A quotation that only a line of words opens, and that a limit cuts straight after its call, makes that call, as it would if the model ended there.

**Test.** `TestALimitAfterALineOfWordsAndACallLeavesTheCall`.
