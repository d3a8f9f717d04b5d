# `web_search_options: {}` was accepted and ignored

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The reply came with no search, and no error.

**Cause.** An empty object counted as asking for nothing, but this one turns the search on.

**Fix.** It is refused.

**Test.** `TestFieldsAreRefusedAtEveryDepth`
