# Some of an operator's defaults trusted more than they should

**Fixed,** for new swarms.

**Found by** a review of security.

**How it showed.** `publish URL` over plain HTTP signed whatever it was sent. `init` leaves the root key on the server. Anyone who had a named invite could work out the public one.
Strangers' false wishes spend volunteers' disks and caps.

**Cause.** These are choices of the design, which the documents state, and not slips in the code.

**Fix.** `publish` and `share` now refuse plain HTTP from outside the operator's own network, unless they are given `--trust-http`, and always refuse a redirect from https to it.
`share` makes a closed swarm, so its link reveals no invite that works.

`init` gives the public invite [a ticket of its own](../public-invite.md), so no invite reveals another. `share` prints the checksum of the program that its plain HTTP page offers, for the message that has the link.

Three limits stay.

- **In a swarm that 9144a3cb or an earlier version made,** the holder of a revoked invite can come back with the public one, unless that is revoked too, as `invite --revoke` says. A ticket would end every public invite that has been handed out.
- **`init` leaves the root key on the server,** and tells the operator to move it. It has nowhere else to put the key, and `share` needs it at each change of address. No promise says otherwise.
- **False wishes spend volunteers' disks and caps.** A false wish looks just like a true one, so it can only be limited. I14 states the limits, and its tests pass.

**Test.** `TestPublishRefusesPlainHTTPFromAfar`, `TestANamedInviteRevealsNoOtherThatWorks`, `TestARevokedInviteDoesNotWorkWithoutItsTicket`, `TestShareGivesTheChecksumOfTheProgramThatItsPageOffers`.
