# A stream that waited, sent some text and then failed never named its version

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** By Anthropic's API, a stream began before its version was settled, and the reply then failed on a full disk.

**Cause.** Only the first and the last event had the version, and the last is not sent after a failure.

**Fix.** Every `content_block_delta` has the field `kestrel`.

**Cost.** Each such event is about 60 bytes longer.

**Test.** `TestAStreamThatFailsAfterALongWaitNamesItsVersion`
