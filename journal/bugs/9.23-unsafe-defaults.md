# Some of an operator's defaults trust more than they should

**Open.**

**Found by** a review of security.

**How it showed.** `publish URL` over plain HTTP signed whatever it was sent. `init` leaves the root key on the server. Anyone who has a named invite can work out the public one.
Strangers' false wishes spend volunteers' disks and caps.

**Cause.** These are choices of the design, which the documents state, and not slips in the code.

**Fix.** `publish` and `share` now refuse plain HTTP from outside the operator's own network, unless they are given `--trust-http`, and always refuse a redirect from https to it.
`share` makes a closed swarm, so its link reveals no invite that works.

The rest stays. The public invite holds no secret: it is the catalogue's own list of keys and addresses, which lets every tracker show it, and lets a donor that saved no invite leave.
Giving it a secret would make every swarm a closed one. `init` has nowhere else to put the root key, and `share` needs it at hand. A false wish looks just like a true one, so it can only be limited.

**Meanwhile** move `root.pem` off the server, and run `kestrel invite --revoke public` if the swarm is for invited people only.

**Test.** `TestPublishRefusesPlainHTTPFromAfar` has the part that is fixed. `TestANamedInviteRevealsNoOtherThatWorks` is expected to fail.
