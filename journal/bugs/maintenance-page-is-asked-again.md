# After a site's maintenance, a node asked the page about it again and waited twice

**Fixed.**

**Found by** an outside test of [the fix for a limited redirect](limited-redirect-is-never-followed.md), which had caused it.

**How it showed.** For 10 s a site redirected to a page that always answered 503 with `Retry-After: 35`. The chat failed with `no reachable holder`, although the model's address worked again.

**Cause.** A redirect's busy target was asked once more, however long a wait it had named.

**Fix.** It is asked again only if that wait is at most 15 s. Otherwise the next request begins at the model's address.

**Test.** `TestAPageThatAsksForALongWaitIsNotAskedAgain`.
