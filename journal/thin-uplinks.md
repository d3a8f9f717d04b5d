# A thin uplink spends little on overhead

**Decision.** A burst is a whole number of packets. A node that uploads, and downloads twice as much, acknowledges only every 24 packets or 25 ms, and at the end of each message. This stands.

## The problem, and the least possible

We counted each packet that left a node, by kind, in the seconds in which its uplink was over 60% full. This is `flat-half` with seed 171, on virtual packets.

| percent of the uplink | weights | short packets: acknowledgements and messages | probes |
|---|--:|--:|--:|
| 2.5 Mbit/s, beside a download of 37, before | 70 | 20 (927 a second) | 5.6 |
| after | 83 | 8.6 (377 a second) | 5.3 |
| 6.25 Mbit/s, before; after | 86; 91 | 7.8; 3.8 | 2.4; 2.3 |
| 12.5 Mbit/s | 93; 94 | 2.5; 1.6 | 1.2; 1.2 |
| 125 Mbit/s | 94; 94 | 0.3; 0.2 | 0.2; 0.2 |

A link's rate is that of a speed test, so packets of 1,260 bytes with 1,195 of weights can reach 98.2%. At 37 Mbit/s, one acknowledgement for every 32 packets, which is the most that the library handles at once, takes 2.9% of 2.5 Mbit/s.
Requests and announcements take 1%, and the node's own probes with as many replies 3.5%. So this design could reach 91% there, and 95% at 6.25 Mbit/s.

## Whole packets

A burst was at least 2,800 bytes, which made two full packets and a third of one. A third of a thin uplink's packets were such remainders, each with 66 bytes of headers and one more reason to acknowledge.

## Fewer acknowledgements

The library acknowledges every second packet, and parses the frame that would ask for fewer, but ignores it.

| option | |
|---|---|
| Longer pauses between reads of the socket | They would delay every request and probe too. Not built. |
| Dropping some acknowledgements before they leave | The gaps in their numbers would lengthen the acknowledgements that come back. Not built. |
| Longer bursts | A slow sender's link spreads them out again. Not built. |
| **Keeping the connection's goroutine waiting, in the tracer that already guards it** | Packets gather in the library's own queue, which stamps their arrival, and are then acknowledged together. It copies nothing. |

At first every connection did so. That cost a lone reply 2 to 3 s in `stops` (12.4 and 11.9 s of mean excess, against 10.1 and 8.8 with no delay), because a lost packet is both reported and read later, and each stop waits for its last one.
So nothing is delayed while the end of a message waits for a missing packet, nor on a node whose uplink has room. A probe tells the sender, which then allows that much more in flight.

## What is left

- **Larger packets** would gain 0.8% on every link, and save a sixth of the packets. The library never goes back to small ones if the path narrows, and its search costs about 7 kB for each connection, which is 3% of a slow seed in a crowd. Not built.
- **Half the probes** would gain 1.7% at 2.5 Mbit/s and 0.2% of a crowd's supply, but a growing queue would be seen 60 ms later. Not built.
- **CPU.** These changes save 4%. Of a chatter's CPU on virtual packets, the library's connections take 43%, spread so evenly that no function has over 4%. Hashing takes 7%, copying 7% and allocation 11%. The governor and the scheduler take 3% each.
  Only fewer packets would change that. A chatter's live heap is under 10 MB there, and a third of what it allocated was one copy of each burst, which now comes from a pool.
- **TCP alone, at 0.5% loss at each end,** gave 14 Mbit/s from ten senders on kernel links, whose TCP is Cubic. That is Cubic's own limit, so only BBR or more connections would raise it.
- **The plain clock of `unpaced.go` stays.** Relayed connections and those within one machine need it, and not only emulated links.
