# A private chatter asked a stranger on its own LAN for nearly every slice of a chat

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** Somebody else's donor behind the same router supplied 46 of 52 MB, at the chatter's own LAN address, although three distant holders had everything.

**Cause.** Privacy turned off only the announcements. The tracker still named that donor, which was the fastest source.

**Fix.** A private node hides such an *onlooker* from its scheduler: any volunteer behind its router or in its IPv6 subnet whom `peer` does not name. It is a source of one slice only if the lookup names no other holder and no web server has the model, or if that fetch has had no byte for a third of its patience. Its own lists of slices are ignored. Merely not dialling it would not do, since after one rare slice it would be asked for all the rest.

**Cost.** Private chats come over the Internet connection. A seed on the LAN is still used, and so is a stand-in there while no tracker answers.

**Test.** `TestAnOnlookerIsASourceOnlyOfWhatNobodyElseHas`, `TestWhoMayShareTheLAN`, and the script `private-chat-is-shown-to-the-lan`.
