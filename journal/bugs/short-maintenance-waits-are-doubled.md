# A page about maintenance that asked for short waits doubled each of them

**Fixed.**

**Found by** an outside test of [the fix for longer waits](maintenance-page-is-asked-again.md).

**How it showed.** For 33 s a site redirected to a page that answered 503 with `Retry-After: 15`. A chat got its first bytes after 60 s, at the very end of its patience, and not after 45 s.

**Cause.** After each refusal the page was asked once more, in case the server [only limits its rate](limited-redirect-is-never-followed.md). So the model's address was asked only after every second wait.

**Fix.** If that second request, too, gets a 503 with a wait of over 4 s, requests begin at the model's address for the next minute.

**Cost.** The first wait is still doubled, to at most 30 s. A server that redirects to itself, allows no burst, and limits its rate with such answers can lose a minute if another client takes this node's turn.

**Test.** `TestAPageAboutMaintenanceIsAskedAgainOnlyOnce`.
