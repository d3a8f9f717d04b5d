# A conversation changes version if its client cuts a reply to exactly another version's whole reply

**Open.** It breaks B7, by which a conversation that may be another version's is refused.

**Found by** an outside test of the APIs.

**How it showed.** A client kept only the start of a reply. Another version had once given just that text, whole, after the same message. That version answered the next turn.

**Cause.** A request that names no version is recognised by its replies, and this one is the same as the next turn of the other version's conversation. Two such cuts also outvote one whole reply in a trimmed history, as seed 3868 of `TestNoConversationThatHasAReplyOfItsOwnChangesVersionInACrowd` would show.

**Fix.** There is none. No rule can give both conversations their own version. Refusing both would keep the promise, but would refuse the second turn of any conversation whose first reply is the start of one that another version once gave, as a greeting often is. That was judged worse, and has not been tried.

**Meanwhile.** Send the first answer's `kestrel.version` as the `model` of later turns. Every answer [names its version](../../docs/reference/api.md#which-version-answered), so a client can also see the change.

**Test.** `TestAReplyThatIsCutToAnotherVersionsWholeReplyKeepsItsVersion`, which is expected to fail.
