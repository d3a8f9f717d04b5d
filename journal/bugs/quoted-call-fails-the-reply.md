# A tool call that is quoted on several lines fails the reply

**Open.** It breaks B16, by which calls are separated from the content. [Other quotations](call-in-code-after-chinese-is-made.md) are recognised.

**Found by** outside tests of the clients, and by giving the parser variations of their replies.

**How it showed.** A call that has `> ` before each of its several lines fails the reply, as a call that cannot be read. It is not made.

**Cause.** The parser takes a call for quoted only if it can be read. The `> ` of its further lines makes it unreadable.

**Fix.** There is none yet, and none has been tried. Earlier rules of this kind [hid real calls](call-in-a-list-item-comes-as-content.md) or [ran shown ones](bent-fence-runs-a-shown-call.md), and an error is the lesser harm.

**Meanwhile.** Ask again in other words. Have the client ask before it runs a tool that can do harm, above all if the model reads text from strangers.

**Test.** `TestACallInAQuotationOfSeveralLinesIsOnlyShown`, which is expected to fail.
