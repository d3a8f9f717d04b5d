# Of two different tools with one name, the first was dropped in silence

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The model was shown only the later one, with status 200.

**Cause.** Tools that come in a conversation may redefine earlier ones, and the request's own list was merged in the same way.

**Fix.** Only a tool from the conversation replaces another. A clash within the request's list is refused by name, as is one that only namespaces make.

**Cost.** A client that sends such a pair gets 400.

**Test.** `TestOnlyAToolFromTheConversationReplacesItsNamesake`.
