# Behind `HTTP_PROXY`, a site that needs its name failed with a bare 404

**Fixed,** as far as the error goes. Such a site still cannot be reached through such a proxy.

**Found by** an outside test of proxies.

**How it showed.** The proxy took the host from the request line, which has the server's IP address. A server with several sites answered 404, and the error did not mention the proxy.

**Cause.** For plain HTTP a proxy is given the address that this machine has checked. With a name, its own lookup could lead it into the volunteer's home.

**Fix.** The error names the proxy, and advises `NO_PROXY` or an https address. Sending the name after a 404 would undo the protection, since the name's owner can also send the 404. A tunnel to port 80 was not tried, because proxies commonly refuse one.

**Cost.** None.

**Test.** A new case in `TestAProxyIsUsedButNeverSentIntoTheUsersOwnNetwork`.
