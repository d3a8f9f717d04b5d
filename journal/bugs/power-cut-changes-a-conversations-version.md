# After a power cut during its first reply, a conversation went on with another version

**Fixed.**

**Found by** an outside test of a swarm under faults.

**How it showed.** The client kept what it had been sent. After a replacement, its next turn came from the new version with status 200.

**Cause.** The fingerprints of a reply's opening were synced only when the reply ended.

**Fix.** They are synced before the piece that they describe is sent, and so are a call's id and a new record's folders. A mark that a reply is under way would need only one sync, but every kill would then leave a week of doubt.

**Cost.** Each piece that takes a reply past 0, 1, 2, 4 and so on up to 64 bytes waits for one sync, which is about five for a reply.

**Test.** `TestAReplysOpeningIsSyncedBeforeItIsSent`, and the script `power-cut-changes-a-conversations-version`.
