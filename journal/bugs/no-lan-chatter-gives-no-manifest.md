# With no tracker, a chatter that had `no-lan` gave no manifest to a machine that named it

**Fixed,** in a swarm that admits only the holders of an invite, as every one does that was made after 9144a3cb.

**Found by** an outside test of the network.

**How it showed.** A home's line was down. A newcomer named the home's NAS with `config peer HOST:PORT`, and its chat failed, although the NAS had the whole model.

**Cause.** A chatter passed on its catalogue only to those whose announcements had shown that they had the invite. With `no-lan` it hears none.

**Fix.** It also answers a direct caller from a private or link-local address, whose handshake has proved an invite. That caller could already have its slices, and the list of them. The gate refuses a banned or revoked one as always, and a private chatter still answers nobody.
A swarm that is still open proves nothing in its handshake, so there the catalogue would tell any outsider on the LAN which swarm this is.

**Cost.** A member across a VPN can now take manifests from a chatter too, four visitors at a time.

**Test.** `TestMembersOnTheLAN/named_with_no-lan`
