# A web server that limited its rate and sent only the start of each range stalled chats

**Fixed.**

**Found by** an outside test of web sources.

**How it showed.** A pull was sent 29 MB for a file of 26 MB. At one request a second and 64 kB for each answer, a chat had not ended after about two minutes.

**Cause.** Only the first request for a range was repeated after a brief refusal. A refusal of any later one lost what had come.

**Fix.** The later ones are repeated by the same rule.

**Test.** `TestAShortRangeIsContinuedAfterABriefRefusal`.
