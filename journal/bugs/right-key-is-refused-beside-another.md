# The right key in `X-Api-Key` was refused if the request had another token too

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Anthropic's client sent both a key and a token, and got 401.

**Cause.** Only the first of the three places that was filled was compared.

**Fix.** Each is compared, and one match is enough.

**Cost.** None.

**Test.** `TestTheRightKeyAndSiteAreLetInHoweverTheyCome`, and the script `right-key-is-refused-beside-another`.
