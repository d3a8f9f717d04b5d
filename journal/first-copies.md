# The order of a seed's first copies

**Decision.** A first copy overtakes repeats on a seed's link, if the first copies leave them room. Otherwise a seed serves the latest chat, and not in the order of the layers.
A late prompt that waits for the seed fetches for its reply meanwhile. That takes a third off the target's worst turns, and nothing off its p99. On packets, in a small swarm, it gains 3%, which is within the noise. This stands.

05f17ed1 has the order of the layers, with its tests. [archive/first-copies.patch](archive/first-copies.patch) applies to 723093cb, and mends a fault in it.

**Problem.** In a large crowd, the slowest turns are those that begin before the model has left its seed. [A push](pushing-a-model.md) helped, but took 390 lines and lost with a hot set.
Figures are seconds of excess, simulated with no profile, one run each, unless they say otherwise. The scheduler's receiving side changed between tables, so compare only within one.

## The simulation hid what overtaking is worth

It cut each batch behind an overtaking one to what that left, and then shared the link equally among them all. The real pacer serves the first in full. So a leader with 500 Mbit/s got 340,
whatever the seed did, until 216845dc. We found that by printing when each of its batches arrived.

The stricter model made crowds slower, because it left the link idle where the real pacer does not. [That is mended](simulation-on-all-cores.md#the-model-of-an-uplink), but only the last section's figures have the mended one.

## A hot set: the leader needs its whole downlink

Every chat behind the leader inherits its wait, and since [the gaps](uplink-queue.md) went, repeats shared the link equally with it.
The *front* is `launch-night`'s big model with 24 layers, 300 donors and its full rate of arrivals, to 45 s. The *long front* has 60 layers, 100 chatters and 150 donors, to 125 s.

| the tenth worst turn, by seed | the front | the long front | a flat crowd |
|---|--:|--:|--:|
| no overtaking | 12.1, 9.6, 12.4 | 26.3, 40.1 | 34, 34 |
| a first copy overtakes any less urgent repeat | 8.2, 5.9, 6.6 | | 44, 32 |
| only if no other first copy is on the link | 9.2, 9.1, 8.2 | 26.3, 34.6 | |
| **only if the first copies leave room** | 7.7, 5.5, 6.7 | 18.6, 21.9 | |

In a flat crowd nearly everything is a first copy. The overtaken repeats then got nothing for a second and were asked for twice, which wasted a twentieth of the seed's link.

**On virtual packets the gain is small or nothing,** in the swarms that we could run. Both have the hot set at an eighth of the rates. Every reply was right.

| worst turn; mean, summed over the seeds | without | with |
|---|--:|--:|
| 7 chatters and 8 fast donors, three seeds | 37.0; 29.6 | 35.5; 26.0 |
| 14 chatters who are short of uplink, six seeds | 115.3; 96.8 | 120.7; 99.2 |

## Flat routing: two rules

- **The order of the layers.** While chats of eight networks wait for a model's first copies, a chat's turn at the seed goes to a first copy from the earliest layer, for the best uplink that asks.
  Once most of the first layer has left, donors' first copies count too. Trackers already send those to fast, dialable, audited donors, so they are a push that needs no new protocol.
  A slice for which a chat finds no supply after 3 s counts as unsent again.
- **Fetching for the reply.** A prompt that waits for the seed, and is later than its neighbours, guesses at any volunteer as urgently as it fetches for itself.
  Its downlink would idle otherwise, and each right guess also spares the reply a stop. It needs the fill to start when a prompt uses a fifth of the experts.

These are `release-night --fraction 0.5`, seeds 21 and 22. A seed could send 20 GB in 160 s.

| to 160 s | tenth worst | GB of first copies |
|---|--:|--:|
| neither rule | 45.4, 52.4 | 12.3, 11.9 |
| the order, with no slice ever counted as unsent again | 43.9, 50.1 | 13.3, 16.6 |
| the order, as in 05f17ed1 | 45.2, 39.9 | 13.2, 16.0 |
| the order, as in the patch | 35.9, 39.0 | 16.5, 16.3 |

| to 320 s | tenth worst | mean |
|---|--:|--:|
| neither rule, and no overtaking | 146, 131 | 27.6, 29.6 |
| 05f17ed1 | 152, 129 | 30.0, 27.3 |
| that, with fetching for the reply | 97, 104 | 21.7, 25.0 |

**The fault in 05f17ed1:** a chat asks the seed before its lookup is answered, and then reports no supply. So slices that had spread counted as unsent, and went ahead of everything.
In all of `target` that slowed first copies by 15%. The push had met the same trap. The patch with both rules has not been run on these swarms.

| what they cost, with that fault | without | with both |
|---|--:|--:|
| 25 small drawn launches, summed: p99; mean | 1,293; 366 | 1,311; 369 |
| a quarter of the volunteers stall, boast, leech or corrupt, to 160 s: tenth worst; mean | 60.4; 12.9 | 58.6; 12.5 |
| `flat-front --fraction 0.8`, two seeds: the worst ten | 77.2, 77.2 | 69.8, 78.5 |
| a swarm that is short of uplink, three seeds, when any prompt may guess: tenth worst | 159, 107, 178 | 177, 125, 185 |

## What else we tried

| trial | result |
|---|---|
| The old push, with fetching for the reply, to 160 s | 24.1, against 20.3 for the order with it, and 51.4 for neither |
| The old push with a hot set, beside overtaking | 11.3, 10.9, 13.0 against 9.2, 9.1, 8.2 |
| Layer order among first copies, which still compete with repeats; to 320 s | 87 against 110, but the model took about 250 s to leave |
| No peer gets first copies faster than half its uplink | 33.0 against 36.5 |
| Chats guess at the seed too | 21.4 against 20.3 |
| Trackers order donors' first copies in the model's order | 34.5, 28.4 against 18.5, 32.0. We think that chats have then taken those already. |
| A crowd of four networks, or two | Small drawn launches lose 2 to 4% of p99. |
| A bonus for dialable receivers | Nothing. Leave it out. |
| `LeaderS=0`, with both rules | Small launches gain 4%, nearly all in one swarm. Not tried with a large hot set. |

## Wrong guesses

- **That a quarter of `release-night` would do.** Its seed is nine tenths efficient where the full size's is often six tenths, so there the order of the layers gained nothing.
- **That one run shows a seed's efficiency.** Small changes gave either 12 to 13 GB or 16 to 17, and little between. In the first state the chats move as a convoy, and ask for no first copy while a layer's last slices spread.
- **That 180 nodes would finish on virtual packets in four minutes of 32 cores.** `flat-front --fraction 0.8` kept 14 cores busy for 255 s, and no run ended. Allow it ten.

## At full size, and on packets

[At the target's size](the-whole-target.md), the order of the layers loses by itself: the 20th worst turn is 225 s late, against 169. Beside fetching for the reply it changes nothing, so its 113 lines stay out.
Fetching for the reply takes that turn from 157 s to 109. The chats of 2.5 Gbit/s that arrive first then have nearly the whole model when it has left the seed, and end within 15 s of a perfect swarm's.
Overtaking costs the target 5 s of p99, but takes the front of `launch-night` from 64 s to 40.

`flat-front` cannot show the rule, because its uplinks are short: at half its size, seven simulated seeds gained 2%. So we wrote `slow-seed`, which has uplink to spare. Over 14 simulated seeds it gains 5%.

| `slow-seed` on virtual packets: p99; mean | 51 | 52 | 53 | 54 | sum |
|---|--:|--:|--:|--:|--:|
| without | 30.1; 18.1 | 40.4; 15.5 | 37.4; 21.9 | 36.8; 24.4 | 144.7; 79.9 |
| fetching for the reply | 27.8; 17.0 | 35.4; 14.3 | 39.0; 23.3 | 37.4; 24.8 | 139.6; 79.4 |

Every reply was right. Packets thus show no harm, and cannot confirm so small a gain. The rule ships because it replaces the held-up prompt's price, and lets standing asks go.

**The fill needed an end.** It now starts when a prompt uses a fifth of the experts. That verdict used to last until the reply's second token, so a cancelled prompt would have had the whole model fetched while idle. It now ends with the turn.

## What stands in the way

A chat on 2.5 Gbit/s that arrives at once waits for the whole model to leave the seed, as it does in the perfect swarm. One on 500 Mbit/s can guess only in the layers that have left, so its reply still stops in the last ones.
