# Idle names that called themselves seeds kept a tracker from getting a new manifest

**Fixed.**

**Found by** an outside test of the project's security.

**How it showed.** With 800 such names, every chat with a newly published model failed after a minute.

**Cause.** The tracker asked one random peer of each role, and took the role from the peer's own word.

**Fix.** It always asks the seeds that the catalogue names. It also asks one donor and one other peer, from networks that are drawn with equal chances. Nobody is asked again before answering.

**Test.** `TestNamesThatCallThemselvesSeedsDoNotHideANewManifest`.
