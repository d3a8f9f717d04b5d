# `/api/show` gave 404 for `NAME~VERSION`, which `/api/chat` takes

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A client that checks its model before a chat could not name its conversation's version.

**Cause.** The search for a model knew only `NAME@VERSION`.

**Fix.** It takes both.

**Test.** `TestAModelIsFoundByEitherNameOfItsVersion`
