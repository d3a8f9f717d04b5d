# A tool call in single quotation marks is made, and one that is quoted on several lines fails the reply

**Open.** It breaks B16, by which calls are separated from the content. [Other quotations](call-in-code-after-chinese-is-made.md) are recognised.

**Found by** outside tests of the clients, and by giving the parser variations of their replies.

**How it showed.** A call with tags is made in `The page says 'CALL', which I will not do.` One that has `> ` before each of its several lines fails the reply, as a call that cannot be read.

**Cause.** The parser takes a call for quoted only if it can be read, and if it is in double quotation marks or its line begins with `>`. The `> ` of its further lines makes a call unreadable.

**Fix.** There is none yet, and none has been tried. Single marks are also apostrophes, so counting them would hide real calls. The failed reply could be cured by a further rule. But earlier rules of this kind [hid real calls](call-in-a-list-item-comes-as-content.md) or [ran shown ones](bent-fence-runs-a-shown-call.md), and an error is the lesser harm.

**Meanwhile.** Have the client ask before it runs a tool that can do harm, above all if the model reads text from strangers. If a reply fails, ask again in other words.

**Test.** `TestACallInSingleMarksOrInAQuotationOfSeveralLinesIsOnlyShown`, which is expected to fail.
