# A tool call is made if its reply reads the same whether the call is shown or meant

It broke B16, by which a call that is only quoted is content.

**Found by** outside tests of the clients, and a review of the promises.

**How it showed.** The client got a call that the model may only have shown, in these replies:

1. A block of code that has only calls is all of the reply.
2. The call is in a block of code that is never closed.
3. The call ends the reply, in a block that is only indented, or after words on a line that begins with `>`.
4. The call is amid other words, after a single mark or a backtick that has white space after it.

**Cause.** The parser saw only text, and a model writes the same text when it means the call. Taking such calls for shown was tried, and [hid](call-after-a-quoted-line-comes-as-content.md) [real](fence-within-code-hides-a-call.md) ones. We assumed that the tokens were the same too.

**Fix.** [Only a tag's token is markup](../markup-is-tokens.md). A call in plain text is made only if it is all of the answer, and otherwise fails the reply. [The reference](../../docs/contributing/engines.md#replies) states the limit that is left.

**Test.** `TestACallThatMayOnlyBeShownIsNotMade`, `TestOnlyTheTokenOfATagIsMarkup`.
