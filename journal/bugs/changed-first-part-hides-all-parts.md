# If the first part of a split model changed on its web server, no other part was fetched

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Chats failed for want of slices in parts that were intact.

**Cause.** The server was judged by a request for the first byte of the first part.

**Fix.** Any part that answers will do.

**Test.** `TestAnyPartOfASplitModelAnswersAPing`
