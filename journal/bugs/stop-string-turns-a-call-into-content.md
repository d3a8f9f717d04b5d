# A stop string in a call's arguments turned that call into content

**Fixed.**

**Found by** an outside test of [the fix for stop strings](stop-string-lets-the-model-run-on.md), which caused it. It was never released.

**How it showed.** It happened if the tool's name was Chinese, if a space came before the name, or if two calls shared one pair of tags.

**Cause.** `Settled` told a call from a mention by `callBody`. But the parser asks that only of what it cannot read, and it reads more than that.

**Fix.** Text is unsettled if the reader might yet take it: after an opening tag, any offered name, JSON or tag, and after a call, any unfinished JSON. The new test then found one more case, Llama's `<|python_tag|>` before unfinished JSON.

**Cost.** A stop string is seen late after a mention of the tag that a tool's name follows.

**Test.** `TestWhatIsSettledIsHowTheWholeReplyBegins`, and the script `stop-string-turns-a-call-into-content`.
