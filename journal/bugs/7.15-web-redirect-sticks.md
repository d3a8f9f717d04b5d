# One redirect to a maintenance page cut a running node off from a web server until a restart

**Fixed.**

**Found by** an outside test of a volunteer's disk and limits.

**How it showed.** Chats kept asking for the maintenance page, or a mirror that hung, after the model's address worked again.

**Cause.** Any address that answered was remembered, and nothing forgot it.

**Fix.** A failed request, a wrong size or wrong bytes make the next request follow the redirects from the start.

**Test.** `TestARedirectIsForgottenWhenItFails`
