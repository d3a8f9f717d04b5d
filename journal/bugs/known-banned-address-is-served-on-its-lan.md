# A member whose address was banned still got the model from a donor on its LAN

**Fixed,** for a node that is unchanged and reaches a tracker. It is the banned node that enforces this.

**Found by** an outside test of the network.

**How it showed.** A LAN left by two public addresses, and the operator banned the chatter's. A donor that used the other gave it the manifest and every slice that it asked for.

**Cause.** The donor tests the ban against the connection's private address, and cannot see by which public one a neighbour leaves. The chatter took its tracker's refusal for an outage, and turned to its LAN.

**Fix.** Once a tracker has refused a node as banned, and no other has accepted it, that node hangs up on the members on its LAN, and refuses them whichever end dials. Its user is told of the ban.
The first form of this fix waited to hear from every tracker, and an outside test got a whole chat through while one was silent.
It lasts until a tracker accepts the node, or for 20 s after the last refusal. Seeds and the machines that `peer` names are exempt, so a lying tracker cannot cut a household off from those.

**What no fix can do.** An owner who blocks the trackers in a firewall never shows the banned address to anybody. That machine looks just like an honest neighbour with no line to the Internet, so even a donor that asked its tracker could not tell them apart.
A VPN gets round the ban of an address in the same way. Revoking the invite works in both cases.

**Cost.** A lying tracker can keep a node from its unnamed neighbours while no other tracker answers. The LAN is open between a start and the first refusal.

**Test.** `TestMembersOnTheLAN/a_banned_address`, and the script `links/known-banned-address-is-served-on-its-lan`.
