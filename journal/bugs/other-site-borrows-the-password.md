# Over plain HTTP to another machine, another site's GET with a remembered password was not refused

**Fixed.**

**Found by** a reading of the code.

**How it showed.** In Chromium, a page on another port of the same machine could have its requests answered, although that site could not read the answer.

**Cause.** Browsers send `Sec-Fetch-Site` only over HTTPS or to loopback, and send no `Origin` for a picture or a script.

**Fix.** A browser's GET that has a password and neither of those headers is refused, unless it opens a page or its `Referer` is Kestrel's own.

**Cost.** Over such a connection, the pages do not work in a browser that is set to send no `Referer` at all. A program that [passes for a browser](password-of-a-script-is-refused.md) must send the key as a bearer token.

**Test.** `TestAnotherSiteCannotUseARememberedPasswordOverPlainHTTP`
