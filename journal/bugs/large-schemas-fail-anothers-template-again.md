# Several huge schemas at once make another client's chat template fail

**Open.** It is what is left of [a wider bug](large-request-fails-anothers-template.md).

**Found by** an outside test of that fix.

**How it showed.** Three requests with schemas of 15 MB arrived while a history of 3,001 messages was being rendered. That chat got a 503.

**Cause.** All requests share one heap. A template is blamed for its growth only if it has made much itself, but that count once missed a loop that took 2.5 GB.
So growth of 1 GB now stops every template that is running, whoever caused it. A failed chat is the lesser harm.

**What to try.** Count a parsed schema as its own request's, and stop the work that has made most first.

**Test.** The script of this name, which is expected to fail.
