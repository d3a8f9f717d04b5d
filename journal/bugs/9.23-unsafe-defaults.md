# Some of an operator's defaults trust more than they should

**Open.**

**Found by** a review of security.

**How it showed.** `publish URL` over plain HTTP signs whatever it is sent. `init` leaves the root key on the server. Anyone who has a named invite can work out the public one.
Strangers' false wishes spend volunteers' disks and caps.

**Cause.** These are choices of the design, which the documents state, and not slips in the code.

**Fix.** `share` now makes a closed swarm, so its link reveals no invite that works, and an https address may no longer redirect to plain HTTP. The rest was not attempted.
Refusing plain HTTP would stop publishing from a server on the operator's own network, and `share` needs the root key at hand.

**Meanwhile** publish from an https address, move `root.pem` off the server, and run `kestrel invite --revoke public` if the swarm is for invited people only.

**Test.** `TestANamedInviteRevealsNoOtherThatWorks`, which is expected to fail.
