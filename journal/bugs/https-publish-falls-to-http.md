# `publish` followed a redirect from HTTPS to HTTP, and sent the hub's token over it

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** All of the model came by plain HTTP and was signed, with no word of that.

**Cause.** Redirects could change the scheme, and Go keeps a token for another port or scheme of the same host.

**Fix.** `publish` refuses such a redirect, and the token is sent only to the hub's own scheme, host and port.

**Test.** `TestARedirectToPlainHTTPIsRefused`
