# A conversation moved to other weights when another opened alike

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Two agents with the same task got tool calls, whose text is empty, and each moved the other to its own version.

**Cause.** The digest covered only the user's messages and the last reply's text, and the latest match won.

**Fix.** Fingerprints cover the system messages, every earlier message, and the names and arguments of calls. The most telling match wins. Two conversations that are equal in all of that cannot be told apart, and go on with the newer version, which has given every reply in them.

**Test.** `TestConversationsThatOpenAlikeKeepTheirOwnVersions`
