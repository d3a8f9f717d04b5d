# Five more kinds of quotation still made their call

**Fixed.**

**Found by** an outside test of [the fix for quoted calls](quoted-call-is-made.md).

**How it showed.** The call stood after words in a quoted block, in an indented block, in `<code>`, in a fence after a mention of fences, or in single quotes after "the users' notes".

**Cause.** The first three had no rule. In the others, an earlier mark was paired with the wrong one.

**Fix.** A line of a quoted block counts if a space or a colon leads into the call. An indented block counts if the reply goes on after it. `<code>`, `<pre>` and `<blockquote>` are pairs of marks. Three backticks amid a sentence open no block, and a mark that may be a possessive closes nothing before the call. Our first forms of those two rules were too wide: [one](spaced-fence-makes-the-quoted-call.md) made a quoted call, and [the other](quoted-plural-fails-a-meant-call.md) failed a meant one.

**Cost.** A meant call in one of those places fails the reply. A call that follows a quoted sentence with no space is still made.

**Test.** `TestACallWithinAQuotationIsNotMade`, and the script `marked-quotation-still-makes-the-call`.
