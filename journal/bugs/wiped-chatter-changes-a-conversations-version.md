# After a chatter loses its disk, an API conversation goes on with another version

**Open.**

**Found by** an outside search for wrong answers.

**How it showed.** A chatter came back with an empty folder after a replacement. A client's next turn came from the new version with status 200. The answer did name that version.

**Cause.** Nothing on the machine knows the conversation.

**Fix.** None keeps both promises. An empty folder is exactly a newcomer's. The request is exactly that of a newcomer's client with a made-up example, which must get the new version. The same state and the same bytes cannot have two outcomes. [The options](../gaps-in-the-record.md) that were weighed either refuse such examples after every replacement, or change the replies. A client that gives the model as `NAME~VERSION` gets that version or an error.

**Test.** The script `wiped-chatter-changes-a-conversations-version`, which is expected to show the bug.
