# Punching between a cone NAT and a symmetric one

**Decision.** Such a pair meets by a birthday punch, in rounds that stop at the first hit, for weights only and within a ration. 95% of tries work behind Linux's NAT, and no guess reaches a stranger.
On kernel links it took 7% off p99 excess in small swarms. The scenarios' rules allow no such path, so that counts in no bar. This stands (e929f4e9), but the ration below [filled a small router's table](bugs/punches-fill-a-small-routers-table.md).
It is now eight rounds in two minutes, each of 64 entries at both ends. The figures on this page are from before that.

## The problem

A chat behind a symmetric NAT can use only uplinks that can be dialled. Such a NAT picks a new port for each destination, so the cone end cannot know which port to open its filter to.

## One volley, behind real NAT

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

## What we expected

These are simulated, once each, on swarms from `draw-swarm --flat`, with `PUNCHES` in [the trials' patch](archive/first-wait.patch). 70% of pairs work, and a try takes a second more than a punch between cones.
The ration counts both ends. Each cell is the worst turn's excess in seconds, and then the mean ratio.

| swarm | no such punches | 3 tries in 30 s | no ration | predicted ports |
|---|---|---|---|---|
| 902 | 44.3; 1.53 | 41.7; 1.43 | 42.2; 1.34 | 43.4 |
| 904 | 99.4; 2.24 | 84.6; 1.77 | | |
| 906 | 73.0; 1.51 | 54.6; 0.73 | 36.3; 0.50 | 57.7 |

With the ration, the worst turns add up to 17% less. We had expected it to take nearly all of the gain, and it leaves about half. The last column stands for predicting the port, with a few packets: it turns a quarter of the symmetric NATs into cones, which is a guess, and flatters it.
Against a NAT that draws its ports at random, prediction never worked. In large crowds NAT [hardly sets p99](carrier-nat.md).

## Rounds

What is scarce is entries in the routers' tables, so the measure is entries for each connection. One volley pays in full even if its first guess was right. In rounds, each end adds to what it has, and both stop at the hit.

| | worked | entries for each connection: the symmetric NAT's; the cone NAT's |
|---|--:|--:|
| one volley of 256 and 320 | 74 of 100 | 346; 432 |
| **rounds of 32 and 128,** at most seven | **191 of 200** | **130; 520** |

The rounds are the product's own code behind `masquerade fully-random`, with no delay. A try took 3.9 rounds on average, and one that worked 0.57 s. The formula gives 95%.
The symmetric end gets the smaller share because a carrier may allow a home few ports.

The guesses are not random. They go outward from the port that the tracker saw, seven apart. Against random ports any order is as good, and against a block of 512 ports the first round all but always hits, which `TestBirthdayPunch` relies on.

The symmetric end always dials, from the socket that got the echo. That socket then needs no listener, and accepts nobody.

## The limits

**The ration** is 16 rounds in 30 s for a machine, one punch at a time, whichever end calls. That is 2,048 entries at a cone NAT, or 512 at a symmetric one, if they last 30 s, as in Linux.
A router that keeps them for two minutes would hold four times as many, and so may a home with several machines. `max-connections` below 100 turns the punch off. We have tried no real home router or carrier.
A stranger can use a node's ration up. That costs it only what it did not have before.

**The hop limit is always 2.** A guess then dies at the second router, even if that is the other end's NAT. So a cone end behind two NATs, a carrier's cone or a container's bridge never opens the outer one, and every try fails.
That costs 1.8 s and seven rounds, and both ends then leave the pair alone for 30 s, and four times as long after each further failure. Finding the depth by a trace would take some 50 lines more, and is not built.
The cone end must run Linux, since a system that ignored the limit in silence would scan strangers' ports, and we can test no other.

**A member can aim nothing.** The addresses come from a tracker's own observation, stand-ins' requests are treated as ordinary punches, and a node never punches at its own router's address.
A tracker that lies can name a victim. A cone end's guesses still die on the way. A symmetric end sends it at most 1,344 packets of 37 bytes in a punch, which the ration holds to about 4 kB/s.
Promise I11 already allows such a tracker 64 calls a second, each a QUIC handshake of over 1,200 bytes, so that is no new exception.

**Only weights** use it. Witnesses, audits and placement still take the pair to have no path, since the ration may be spent when they need it.
A tracker names one such peer in an answer about neighbours, and only to a node that says that it has rounds left. The scheduler is unchanged.

## On kernel links

This is `flat-half` with 35% behind each kind of NAT, 6 donors, 18 chatters who arrive within 40 s, two fifths of the rates and a fifth of the bytes, which is what two cores carry. The run with `--birthday` still has 30% of the pairs that never connect, as between cones.
No turn was wrong or failed. Each cell is without the punch, and then with it.

| seed | p99 excess, s | mean | median behind symmetric NAT | the seed's share, % | the links' lag, ms |
|---|--:|--:|--:|--:|--:|
| 9111 | 26.5; 24.9 | 10.1; 8.9 | 9.3; 6.1 | 34; 32 | 3; 4 |
| 9112 | 30.9; 27.5 | 14.0; 11.7 | 19.8; 13.2 | 41; 33 | 4; 4 |
| 9113 | 24.7; 25.1 | 11.1; 11.7 | 9.8; 9.6 | 35; 34 | 10; 12 |
| 9116 | 32.9; 31.3 | 13.5; 14.5 | 5.2; 8.2 | 38; 38 | 8; 10 |
| 9117 | 27.9; 23.5 | 13.0; 9.8 | 16.2; 8.9 | 41; 36 | 10; 6 |
| 9118 | 30.7; 29.8 | 13.2; 12.5 | 8.2; 6.0 | 42; 38 | 4; 7 |
| **in sum** | **−7%** | **−8%** | **−24%** | **−9%** | |

Seven more runs were void, with a lag of 13 to 21 ms on a busy machine. Two seeds never got a valid pair: 9114 had 32.9 (void) and 28.0, and 9115 had 30.3 and 33.7 (void). Lag by itself adds up to half to a run's excess, so single rows mean little.

**That is less than half of the 17% that we expected.** The swarms differ, and the simulation charged a failed try no more than a good one. Here 46% of the tries failed. Nearly all of those must have been between pairs that never connect, and they took about 60% of the rounds.
It has not run in a large crowd, where the ration gives a chat a few more of its 84 neighbours.

It took 570 lines, where we had guessed 300. It lets nothing be deleted, since two symmetric NATs still need a relay.
