# A tool call that is only quoted is made, if the quotation is a sentence in straight single marks or runs over several lines

**Open.** It is fixed for the marks of other languages.

**Found by** an outside test of [the fix for quoted calls](call-in-code-after-chinese-is-made.md).

**How it showed.** The client got the call from `It says 'run CALL'. I will not.`, and from quotations in ‘’, „“, «» and 「」.

**Cause.** The parser knew only double marks, and looks for marks only on the call's own line.

**Fix.** It now knows those four pairs. A straight single mark may be an apostrophe, and a mark on another line may be a stray one, so counting those would hide real calls, as [earlier rules did](call-after-a-quoted-line-comes-as-content.md).

**Meanwhile.** Have the client ask before it runs a tool that can do harm, above all if the model reads text from strangers.

**Test.** `TestOtherLanguagesMarksQuoteACallAndAQuotedLineBeforeOneDoesNot` has the part that is fixed. `TestACallInASentenceInSingleMarksIsOnlyShown` and the script of this name are expected to fail.
