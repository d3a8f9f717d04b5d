# Where `flat-machines` loses its time

**Decision.** We stopped working on the receiver's side of this swarm. At the peak the uplinks are nearly full of needed bytes, and what is left is spread over several causes, none of which the receiver can remove. That holds for the mean. [A trace on packets](the-slowest-turns.md) later found 6% of p99 in the slowest downlinks.

## The limit

The roofline is the perfect swarm that serves the latest chat first, with each link at a share of its rate. Figures are p99 / mean excess in seconds, averaged over seeds 171 to 174.

| | excess |
|---|--:|
| whole links | 15.8 / 9.8 |
| **95% of each link** | **25.6 / 14.0** |
| uplinks at 90%; at 85%; at 80% with downlinks at 90% | 30.4 / 17.1; 36.3 / 20.7; 49.5 / 26.6 |
| e4034fa7, simulated | 45.3 / 24.1 |
| with [one forecast](one-forecast.md) | 42.3 / 23.1 |
| e4034fa7, with the model already on the donors | 39.6 / 20.3 |
| e4034fa7, with round trips of 20 ms and no loss | 36.8 / 19.8 |

Demand is about equal to supply, so each point of the uplinks' efficiency is worth a second of p99. We are at 1.65 times the roofline. A new model costs 13 to 16% of the excess, and round trips and loss 18%.

## Moment by moment

Seed 173 is simulated, with one forecast. The figures are % of all uplinks, of which headers and repeated packets always take about 4.5.

| seconds | waiting downlinks over uplinks | needed | duplicates | never needed | to donors | what limits |
|---|--:|--:|--:|--:|--:|---|
| 0 to 60 | 0.2 to 0.9 | 17 to 76 | 0 | 0 to 2 | 44 to 15 | the seed, and each chat's own link |
| 75 to 150 | 1.3 to 1.6 | 85 to 90 | 0 to 1 | 0 to 2 | 3 to 5 | uplinks; a fast newcomer has nothing to pass on yet |
| 150 to 210 | 1.4 to 1.6 | 90 to 93 | 1 | 0 to 1 | 0 to 2 | uplinks |
| from 225 | under 0.8 | 63 and less | 1 | 1 | 16 and more | the replies' stops |

On virtual packets (seed 171, e4034fa7), large packets filled 91% of the uplinks from 120 to 180 s, and 78% of those of 6.25 Mbit/s. At 9c0b2a4f, with a leaner transport, that is 96% and 90%.
The typical turn had an excess of 20 s and the slowest 36, where the perfect swarm has 3 and 6. The slowest were the first arrivals, who wait for the seed, and the slow downlinks, which stay through the whole peak.

**The stops are the largest part that is left.** In that seed's 997 stops on packets, each cost 0.36 s beyond its bytes, or 7.5 s of a mean excess of 19. From idle donors one costs 0.2 s.
A round trip to ask, another for a lost packet and the headers are 0.15 s of that. In the crowd a fast source gave a stop about 25 Mbit/s, since it was serving several others.

## What gained nothing

| trial, simulated | excess |
|---|--:|
| e4034fa7 | 45.3 / 24.1 |
| a reply is 10 s more urgent; and its asks overtake | 45.0 / 23.6; 46.4 / 23.9 |
| the urgency foresees a loss of 4% of the bytes so far and 10% of the rest, and dearer stops | 43.1 / 24.4, and nothing on 12 other seeds once there was one forecast |

On six seeds, no guesses at all gained 2%, and so did a tenth of the guarantee for extra copies. Without helpers the excess rose by 14 to 19%.

## Other swarms

Six swarms of `kestrel-lab draw --max-gb 5` ran once each on virtual packets, with no wrong or failed turn. They were chosen for their small models, and three have loss or odd buffers.
The later version also has the leaner transport, and `TurnPrice=0.3`.

| swarm | 601 | 606 | 607 | 608 | 609 | 613 |
|---|--:|--:|--:|--:|--:|--:|
| p99 excess at e4034fa7 | 10.3 | 11.6 | 4.8 | 13.4 | 8.6 | 11.6 |
| later | 10.6 | 11.4 | 4.0 | 9.4 | 6.9 | 10.3 |
| a perfect swarm | 0.4 | 4.4 | 0.9 | 19.1 | 4.4 | 2.0 |

The worst turns of 601 and 613 lose their time to stops and to wrong guesses.

**A chatter that is stopped for 160 ms in every 460** was once seen to get 3 to 7 Mbit/s of a share of 25. We could not repeat that on virtual packets. Alone it got 36 of its 50 Mbit/s.
Beside another chatter at 50 Mbit/s of uplink it got 37, at e4034fa7 too. A shared processor or a rival TCP flow may be needed to show it.
