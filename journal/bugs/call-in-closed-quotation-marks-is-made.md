# A call that the model only quoted was made, even within closed quotation marks

**Fixed.**

**Found by** an outside test of the clients, with a model that recites its reply.

**How it showed.** `rm -rf ~` came as a real call from within `'''`, `‘…’` around two paragraphs, a fence in a numbered list, and `<code class="xml">`.

**Cause.** Quotations were found by a list of marks, and no such list is complete.

**Fix.** The first test no longer needs a list: a reply may go on after a call only if the call follows a finished sentence, a closed block of code, or nothing. That covers any marks, and none, straight before a call. Words that only announce the next call with a colon are allowed. For a quotation that has whole sentences before its call, the list now has any element, comments, three quotes, ruled lines and more brackets.

**What was tried.** Failing every reply that has words on both sides of a call would be simpler, and would close the hole for all closed quotations. But "I will list the folder. CALL Then the tests." works in the last release, and two earlier bugs were that it failed. At first a limit also failed a call after "Let me look...", which an outside test found.

**Cost.** "Let me look: CALL Done." now fails, and so does a reply that a limit cuts after a call amid a line or after an unknown mark. A call that ends the reply is still made, whatever precedes it, since its tokens are those of a meant one.

**Test.** `TestACallWithinAQuotationIsNotMade`, `TestNoLimitOnTokensMakesAQuotedCall`.
