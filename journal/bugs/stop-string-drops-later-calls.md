# A line break as a stop string dropped Gemma's second call

**Fixed.**

**Found by** an outside test of [the fix for stop strings](stop-string-lets-the-model-run-on.md), which caused it. It was never released.

**How it showed.** The model made two calls and wrote no line break, but the reply ended after the first.

**Cause.** Gemma's opening is a tag and then `call:`. The rehearsal of the reply's end took half of that for content, which the parser begins with a paragraph break.

**Fix.** Half of any tag is unsettled. A table of cases had missed this, so a test now feeds random replies of every family one character at a time. At each step, what is settled must be how the whole reply begins.

**Cost.** None.

**Test.** `TestWhatIsSettledIsHowTheWholeReplyBegins`, and the script `stop-string-drops-later-calls`.
