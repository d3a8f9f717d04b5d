# Punching between a cone NAT and a symmetric one

**Decision.** It is not built. One form works behind real NAT, sends nothing to strangers, and is worth building for small swarms. This page has its design and its numbers.

## The problem

A chat behind a symmetric NAT can use only uplinks that can be dialled. Such a NAT picks a new port for each destination, so the cone end cannot know which port to open its filter to.

## Behind real NAT

We put two Linux routers, one with `masquerade` and one with `masquerade fully-random`, in namespaces with two hops between them. The symmetric end sends one byte from each of n sockets to the cone end's observed address.
Before that, the cone end sends one byte to each of m random ports at the other's address. A try counts if a packet and its answer both get through. The expected share is 1 − e^(−nm/ports).

| n, entries at the symmetric NAT | m, entries at the cone NAT | the cone end's hop limit | worked | packets that reached the other address |
|--:|--:|--:|--:|--:|
| 1 | 8 | 64 | 0 of 100 | 8 |
| 256 | 320 | 64 | 70 of 100 | 320 |
| 256 | 320 | **2** | **74 of 100** | **0** |
| 64 | 1,280 | 2 | 40 of 50 | 0 |
| 64 | 256 | 2 | 16 of 100 | 0 |
| 32, of a block of 2,048 ports | 128, within that block | 2 | 93 of 100 | 0 |

**The usual form breaks promise I11.** Behind a carrier the address is shared, so the 320 packets go to strangers, and look like a port scan.
But they only have to open the sender's own NAT. With a hop limit they die just beyond it, and the only packets that arrive go to an address that a tracker has observed.
A cone NAT that is a carrier's needs a higher limit, which would have to be found, and kept short of the other end.

A carrier may allow a home only some hundreds of ports, so n should be small and m large. Either way a try fills tables for 30 s, and so tries must be rationed.

## What it would gain

These are simulated, once each, on swarms from `draw-swarm --flat`, with `PUNCHES` in [the trials' patch](archive/first-wait.patch). 70% of pairs work, and a try takes a second more than a punch between cones.
The ration counts both ends. Each cell is the worst turn's excess in seconds, and then the mean ratio.

| swarm | no such punches | 3 tries in 30 s | no ration | predicted ports |
|---|---|---|---|---|
| 902 | 44.3; 1.53 | 41.7; 1.43 | 42.2; 1.34 | 43.4 |
| 904 | 99.4; 2.24 | 84.6; 1.77 | | |
| 906 | 73.0; 1.51 | 54.6; 0.73 | 36.3; 0.50 | 57.7 |

With the ration, the worst turns add up to 17% less. We had expected it to take nearly all of the gain, and it leaves about half. The last column stands for predicting the port, with a few packets: it turns a quarter of the symmetric NATs into cones, which is a guess, and flatters it.
Against a NAT that draws its ports at random, prediction never worked. In large crowds NAT [hardly sets p99](carrier-nat.md).

## What building it takes

- The connection must run on the socket that won, so `transport.Sockets` needs a second QUIC endpoint with the same meter, pause and pacer.
- A call needs a new way, and trackers' draws and `Host.Reaches` must offer such pairs.
- The lab's NATs would then let these punches through, against the scenarios' rules, unless they are taught not to.

We put that at 300 lines. It lets nothing be deleted, since a quarter of tries fail and two symmetric NATs still need a relay.
