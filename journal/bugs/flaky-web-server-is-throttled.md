# A web server that failed one request in ten made the node throttle itself

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** A chat took 93 s in place of 1 s.

**Cause.** The fix for servers that allow no burst doubled the gap between requests at every lone refusal.

**Fix.** The gap doubles only if a refusal follows the last one within three answers. A refusal that comes later ends the gap, and so do 64 answers in a row. Against nginx that refuses a random tenth of the requests, a chat takes a few seconds.

**Cost.** Refusals that happen to come close together space the requests until the next refusal. Eight chats against that server took 1 to 8 s each. With an earlier rule, which spaced too late for a server that allows no burst, they took up to 4 s.

**Test.** `TestRequestsAreNotSpacedForAServerThatFailsNowAndThen`, and `TestRandomRefusalsCostLittleMoreThanTheirWaits`.
