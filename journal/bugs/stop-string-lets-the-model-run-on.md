# With tools, a stop string did not stop the model, which ran on until the context was full

**Fixed.**

**Found by** an outside test of replies.

**How it showed.** The string came within 5 tokens, but four models wrote over 3,000. Only then came the answer, rightly cut.

**Cause.** The parser holds everything from what may be a call until the reply ends, so the stopper saw none of it.

**Fix.** After each token, a copy of the reply is finished with what the parser holds. If that reaches a stop string, the copy is the reply. So there is still one reader of calls, and one set of rules for stop strings.

Finishing a copy of all the held text, as was first suggested, gives wrong answers. Half of Llama's `{"name": "wea` is content, in which a stop string would be found. A call in JSON is read without its closing tag, so `</tool_call>` would be found before it was written.
So `Parser.Settled` first leaves out whatever may yet become a call. Each rehearsal reads all that is held, so the next comes when that has grown by a 64th, and at the limit on tokens. That goes by tokens and not by time, so a request always gets the same reply.

**Cost.** After 64 held tokens, the model may write up to a 64th more than it had to. After a call that cannot be read, it still runs on, and the reply then fails.

**Test.** `TestAReplyEndsAtOnceWithinWhatTheParserHolds`, and the script `stop-string-lets-the-model-run-on`.
