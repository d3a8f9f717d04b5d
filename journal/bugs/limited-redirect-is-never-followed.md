# A web server that allowed no burst, and redirected to itself, never delivered a byte

**Fixed.**

**Found by** an outside test of the fixes for web servers. The bug was older than they were.

**How it showed.** The server allowed five requests a second, and redirected the model's address to another of its own. Every pull failed.

**Cause.** The redirect used the allowed request, and the request that followed it at once was refused. The next try began at the first address again.

**Fix.** If a redirect leads to the answer "busy", with no `Retry-After` of [over 15 s](maintenance-page-is-asked-again.md), the next try begins where it led. If that is refused too, the one after follows the redirects from the start.

**Cost.** A redirect to an address that stays busy costs one more request and its wait.

**Test.** `TestARedirectIsFollowedOnAServerThatAllowsNoBurst` and `TestARedirectToAnAddressThatStaysBusyIsGivenUp`.
