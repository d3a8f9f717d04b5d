# A swarm's address, as copied from the browser, was called a bad invite

**Fixed.**

**Found by** an outside test with inputs as people have them.

**How it showed.** `?ref=…`, `#…`, `/index.html`, `http://` and a last full stop each made `join` fail.

**Cause.** Only a bare name with a plain path was taken for a site.

**Fix.** The query, the fragment, a page's name and the punctuation around the address are dropped. `http://NAME` is asked over HTTPS. With a port it is still taken for a share's link that was cut short.

**Cost.** None.

**Test.** `TestOnlyASitesNameIsTakenForASite`.
