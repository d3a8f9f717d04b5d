# A conversation changes version if its client cuts every reply to exactly another version's whole reply

Closed as a limit, since no fix is possible for what is left. [The API's reference](../../docs/reference/api.md#which-version-answered) states it.

**Found by** an outside test of the APIs.

**How it showed.** A client kept only the start of a reply. Another version had once given just that text, whole, after the same message. That version answered the next turn.

**Cause.** A request that names no version is recognised by its replies, and this one is the same as the next turn of the other version's conversation.

**Fix.** A conversation that still has [one reply of its own](two-cut-replies-outvote-a-whole-one.md) is now refused. For one that has none, the two requests are the same byte for byte, and reach a node in the same state. So they get the same answer. Either version is wrong for one of them, and a refusal breaks B7 for the other conversation, whose client has changed nothing.

Refusing both was tried. The fingerprints show only that two replies begin alike, so it refused unchanged conversations whose replies merely shared an opening, which is the case of `TestASharedOpeningDoesNotOutrankTheWholeReply`. To be exact, it would need a fingerprint of every start of every reply, from which anybody who reads the folder and guesses the question could spell out the reply. Even then, "Hello!" would end every conversation that it opens, for as long as an older version's "Hello! How can I help?" is remembered. That is plain use, and most chat programs cannot name a version to get past the refusal.

As it is, the version that goes on has itself written every reply in the request, after the same messages.

**To avoid it,** send the first answer's `kestrel.version` as the `model` of later turns. Every answer [names its version](../../docs/reference/api.md#which-version-answered), so a client can also see the change.

**Test.** `TestAfterAReplyIsCutToAnotherVersionsTheAnswerNamesTheVersionThatWroteIt`
