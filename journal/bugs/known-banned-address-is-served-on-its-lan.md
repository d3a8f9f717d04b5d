# A member whose address is banned still gets the model from a donor on its LAN

**Open.**

**Found by** an outside test of the network.

**How it showed.** A LAN left by two public addresses, and the operator banned the chatter's. A donor that used the other gave it the manifest and every slice that it asked for.

**Cause.** The donor tests the ban against the connection's private address, and cannot see by which public one a neighbour leaves. The chatter takes its tracker's refusal for an outage, and turns to its LAN.

**Fix.** None was built. Two were considered:

- A node that is told of its ban could leave its LAN alone. That would pass the script, but its owner need only block the tracker in a firewall to undo it.
- A donor could ask its tracker whether a neighbour has been admitted. That needs a new message, and would also shut out an honest neighbour that has no line to the Internet.

**Meanwhile.** Revoke the member's invite, or ban all of that network's addresses.

**Test.** The script `known-banned-address-is-served-on-its-lan`.
