# Behind nginx, an unstreamed chat that failed after 90 s was a well-formed 200

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The client got valid JSON with an error in it, which clients take for an empty reply.

**Cause.** The failure was marked only by the lack of a last chunk, and HTTP/1.0 has no chunks.

**Fix.** The error is sent without its last brace, so the body is never valid JSON.

**Test.** `TestALateFailureIsNotValidJSON`
