# Several huge schemas at once made another client's chat template fail

**Fixed.**

**Found by** an outside test of the fix for [a wider bug](large-request-fails-anothers-template.md).

**How it showed.** Three requests with schemas of 15 MB arrived while a history of 3,001 messages was being rendered. That chat got a 503, in three runs of three.

**Cause.** All requests share one heap, and a growth of 1 GB stopped every template that was running, whoever had caused it.

**Fix.** A template that is stopped for the heap's growth runs once more, and only that verdict counts. The second run has a lock that keeps out other second runs, and requests with over 64 kB of schemas and arguments. Ordinary chats never wait for it.

| not chosen | why |
|---|---|
| allow each request a multiple of its size | We know no multiple that bounds a schema, since its patterns are compiled |
| add up what a template still holds | Closures and substrings hide memory, so the limit on the heap would have to stay |
| run again until no other request overlaps | On a busy server, a real runaway would never be judged |

**Cost.** A runaway template runs twice. The stopped chat waits for the large requests, and later large ones wait for it.
The lock does not cover validation, or another template's first run. So a chat could still fail if one of those filled the heap during its second run too.

**Test.** `TestOnlyWorkThatRanAloneFailsForTheHeap`, and the script of this name.
