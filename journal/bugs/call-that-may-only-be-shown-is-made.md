# A tool call is made if its reply reads the same whether the call is shown or meant

**Open.** It breaks B16, by which a call that is only quoted is content. The reference used to list some of these cases as terms of that promise.

**Found by** outside tests of the clients, and a review of the promises.

**How it showed.** The client gets a call that the model may only have shown, in these replies:

1. A block of code that has only calls is all of the reply.
2. The call is in a block of code that is never closed.
3. The call ends the reply, in a block that is only indented, or after words on a line that begins with `>`.
4. The call is amid other words, after a single mark or a backtick that has white space after it.

**Cause.** A model writes the same text when it means the call. Some wrap every call in a block, or forget to close a block before one. GLM puts a call straight after its content, whose last line may be code or a quotation. A mark with white space after it may only be mentioned.

**Fix.** No rule can be right for both readings of one text, and the model's tokens are the same too. Taking such calls for shown was tried, and [hid](call-after-a-quoted-line-comes-as-content.md) [real](fence-within-code-hides-a-call.md) ones. To fail the reply would stop those same real calls. One case of the second kind can be told, and is fixed: a call is only shown if a fence that names a language comes straight before it, and the reply goes on.

**Meanwhile.** Have the client ask before it runs a tool that can do harm, above all if the model reads text from strangers.

**Test.** `TestACallInABlockThatWasOpenedForItIsOnlyShownIfTheReplyGoesOn` has the part that is fixed. `TestACallThatMayOnlyBeShownIsNotMade` is expected to fail.
