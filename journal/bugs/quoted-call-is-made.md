# A tool call that the model only quoted, with the real token, was made

**Fixed.**

**Found by** an outside test of the clients, with a scripted model.

**How it showed.** The model refused a call and showed it: in a block of code with a line or a comment after it, in quotation marks with a full stop, or after `>`. All four APIs answered 200 with a real call.

**Cause.** The parser looked only at the characters straight after a call.

**Fix.** `quotation.go` reads the text around a call once, with a stack of the open fences, inline code and quotation marks. The reply fails if something that was open at the call closes later, or if only `>` precedes the call on its line. The text of later calls is left out, since their arguments may have any marks.

Two simpler rules were rejected. To fail every call that has words on both sides would fail "I will look. CALL Done.". To fail every call after an open fence would fail the model that forgets to close its code before it calls.
CommonMark's own rule is wrong here too: after a forgotten fence, it takes the end of the next block for the end of the first. So a mark that looks like an opening, such as a fence with a language, never closes anything.
This is not [the guessing that was removed](../markup-is-tokens.md): it never makes a call, and turns one into content only where the request forbids calls.

**Cost.** A meant call fails if a stray opening mark precedes it and a matching closer follows. A quotation that ends the reply unclosed is still taken for a call, since its tokens are those of a meant one. [A later rule](call-in-closed-quotation-marks-is-made.md) covers marks that the list lacks.

**No simpler rule.** We tried the plainest one: a call is quoted if some mark comes an odd number of times before it, and comes again after it or the reply is cut. It fails seven of the tests, some by making a quoted call, and some by failing a meant one.
The tests have pairs that differ only in wording, such as `'docs' folder` and `'admins' tools`, so any rule that passes them must weigh each mark's neighbours, as `quotation.go` does.

**Test.** `TestACallWithinAQuotationIsNotMade`, `TestACallBetweenQuotationsIsMade`, and the script `quoted-call-is-made`.
