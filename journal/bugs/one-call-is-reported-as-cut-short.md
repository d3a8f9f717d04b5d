# With `parallel_tool_calls: false`, the model ran on unseen, and its finished call was reported as cut short

**Fixed.**

**Found by** an outside test of replies.

**How it showed.** The first call was whole after 4 tokens. The model wrote all 1,000, and the reply ended as `length`, so a client would not run the tool.

**Cause.** The parser holds everything from the first call on until the reply ends, so the second call was seen only then.

**Fix.** While the parser holds text, the reply's end is rehearsed on a copy, as [for a stop string](stop-string-lets-the-model-run-on.md). The reply ends as soon as a whole call is followed by something that can only be another.
Ending at the first call's closing tag would be sooner, but would drop the words after a single call, and miss the end of a quotation around it. Ending at the second opening tag would cut a sentence that only mentions the tag.

**Cost.** The model writes the first few tokens of the second call. If a quotation is open at the first call, or the limit falls before the second is plainly a call, the reply ends as it did before.

**Test.** `TestAReplyEndsAtOnceWithinWhatTheParserHolds`, and the script `one-call-is-reported-as-cut-short`.
