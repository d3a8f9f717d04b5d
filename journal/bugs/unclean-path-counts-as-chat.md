# A path with an escaped `..` counted as a chat API, though the router sent it elsewhere

**Fixed.**

**Found by** reading the code, in an outside test of the project's security.

**How it showed.** No route was found that this opened to another site.

**Cause.** The guard cleaned the decoded path, and the router did not.

**Fix.** Only a path that is clean already counts as a chat API.

**Test.** `TestOnlyACleanPathCountsAsAChatAPI`.
