# Finding members on the LAN

**Decision.** Members find each other by one sealed, signed multicast datagram. A member on the same link is the only source of what it has while it keeps up, and is outside the owner's caps.
It supplies slices, the catalogue and manifests, and never an address.

## The problem

With a home's line down, none of four machines could chat, although its NAS had the whole model. Only a tracker could name the NAS, and a chatter's port changes at every start.
With the line up, a NAS was one source among many, and was held to `max-upload`. Now all four give the reference reply, a newcomer too: in 2 s with `serve` running, and in 6 s from a cold start.

## How to announce

| option | outcome |
|---|---|
| mDNS by `hashicorp/mdns` 1.0.7 or `libp2p/zeroconf` 2.2.0 | read, and not built. Both return the addresses that a record *states*, and not the packet's sender, so anybody on the LAN could aim the node's dials. A named host could not be asked either, since the system's own responder shares port 5353 |
| a hash of the swarm in the clear | anybody could tell which machines share a swarm, and follow one from café to café |
| **a datagram sealed with a key from the invite, over `golang.org/x/net`'s multicast** | chosen. Its answer has the same size, so it amplifies nothing |

A public invite is no secret, so a member may be hostile. The signature keeps it from claiming the NAS's id. The sender's address is inside the signature, so a copy sent from elsewhere is dropped.
There is no time in it, because clocks drift while the line is down. So a recorded query can be sent again, and shows that a machine is still in the same swarm, though not which.

## What a LAN is

A mistake here costs the owner money, so every doubt counts against it.

- **A private address proves nothing.** VPNs use them, and a router or a container's proxy that rewrites sources makes the whole Internet look local. So a peer is exempt only by its id *and* the address at which it was found.
- **Nor does a prefix.** An office's VPN may route part of 192.168.1.0/24. The node asks the kernel which address it would send from.
- **A rented server's neighbours** share its Ethernet, and are billed. So an interface with a public IPv4 address is no LAN, which also leaves out campuses that use such addresses.
- **Only TCP is exempt,** because QUIC would follow a laptop out of the house.

## Who is trusted with what

We first meant to make members stand-ins for the tracker. But a stand-in on a private address may name other private addresses, and is told what the node seeks. Neither is needed: the exchange already says who holds what.
A private node does not look at all. A member on its LAN can see who its user is, and would be asked for nearly every slice of a chat.

## Preferring them

Leaving a LAN's bytes out of the caps' accounts is not enough. The scheduler sizes its asks by the cap, and releases uploads at the governor's rate. So such a neighbour is outside both (`schedule/lan.go`).
It shuts other sources out only while it is as fast as the downlink, so bad Wi-Fi, or a member that trickles on purpose, costs a moment.
