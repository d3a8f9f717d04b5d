# Some of an operator's defaults trust more than they should

**Open.**

**Found by** a review of security.

**How it showed.** `publish URL` over plain HTTP signed whatever it was sent. `init` leaves the root key on the server. Anyone who has a named invite can work out the public one.
Strangers' false wishes spend volunteers' disks and caps.

**Cause.** These are choices of the design, which the documents state, and not slips in the code.

**Fix.** `publish` and `share` now refuse plain HTTP from outside the operator's own network, unless they are given `--trust-http`, and always refuse a redirect from https to it.
`share` makes a closed swarm, so its link reveals no invite that works.

Three parts stay, and only the first puts a promise in doubt.

- **The holder of a revoked invite can come back with the public one,** unless that is revoked too, as `invite --revoke` says. Each way to prevent that breaks something else.
  Closing the swarm at the first revocation shuts out everybody who uses the public invite, whereas G10 promises that only the revoked invite's users are.
  A secret in the public invite would end every public invite that has been handed out, and the tracker's public page would show the new one to that same person.
  Banning the ids that used the invite is of no use, since a new id costs nothing. An open swarm admits anybody, and so cannot keep one person out.
- **`init` leaves the root key on the server,** and tells the operator to move it. It has nowhere else to put the key, and `share` needs it at each change of address. No promise says otherwise.
- **False wishes spend volunteers' disks and caps.** A false wish looks just like a true one, so it can only be limited. I14 states the limits, and its tests pass.

**Meanwhile** move `root.pem` off the server, and run `kestrel invite --revoke public` if the swarm is for invited people only.

**Test.** `TestPublishRefusesPlainHTTPFromAfar` has the part that is fixed. `TestANamedInviteRevealsNoOtherThatWorks` is expected to fail.
