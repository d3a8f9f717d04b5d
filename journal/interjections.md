# A request does not wait for the node's own upload

**Decision.** Over QUIC, a control message is written between two bursts of the batch that is on its way to the same peer. Connection ids have 4 bytes. We built no parity, and no larger packets. This stands.

## The problem

A connection is one stream, and a batch is one frame of at least 256 KiB. Control messages went ahead of waiting batches, but not of the one that had begun. That takes 0.2 s on a fast uplink with ten writers, and
1 to 2 s on one of 2.5 Mbit/s. In a crowd most chatters upload to the peers that they fetch from. So asks, cancels and news were late just between the busiest pairs, and a reply's stop waited for the latest of them.

## Options

| option | |
|---|---|
| A second QUIC stream | It would also pass a lost packet of weights. But the guard, the windows and the lanes all count on one stream. Not built. |
| Cutting a batch into short frames | Each would end in a short packet, which costs headers and an acknowledgement. The lab's links and liars would have to know of it too. Not built. |
| **A mark between the pieces that a lane already needs** | Each burst has its own two bytes of length. A length of zero now announces messages that are no part of the stream. It costs nothing while none is sent. |

The order among control messages is kept. A message that passes the present batch means the same as one that was sent just before it, which could always happen.
TCP connections and peers of version 14 get none, and there a message waits as before.

## What it gains

These are p99 and mean excess in seconds, for `flat-half` on virtual packets.

| seed | 171 | 172 | 173 | mean |
|---|--:|--:|--:|--:|
| 20d33b70 | 25.1; 9.9 | 20.6; 11.2 | 26.4; 13.9 | 24.0; 11.7 |
| interjections alone | 20.6; 8.9 | 19.8; 10.7 | 24.0; 13.0 | 21.5; 10.9 |

The uplinks carried the same share of weights in both, and the added delay rose by under 1.3 ms.

## Where an uplink goes

This is seed 171 from 60 to 100 s, in percent of each link's rate. A speed test's packets would make 100.

| uplink, Mbit/s | weights | their headers | repeats | acknowledgements | probes and replies | the wire's use |
|---|--:|--:|--:|--:|--:|--:|
| 125 | 93.3 | 5.1 | 1.0 | 0.1 | 0.2 | 96.3 |
| 12.5 | 91.5 | 5.1 | 1.0 | 1.6 | 1.2 | 96.7 |
| 6.25 | 88.3 | 4.9 | 0.9 | 3.1 | 2.3 | 96.6 |
| 2.5 | 83.8 | 4.6 | 0.8 | 7.0 | 5.5 | 99.0 |

The fast uplinks are four fifths of the volunteers' supply, so all acknowledgements and probes together take only about 1% of it.
A fast one idles mostly in the 15% of ticks in which its writers' allowances add up to less than its rate. More writers [gained little](steady-queues.md#what-failed), so we take that for a lack of asks.

**Connection ids** had 12 bytes, so that a restarted tracker would answer a heartbeat with a reset. Heartbeats have since left QUIC, and a request for chunks is long enough without them.

## What we did not build

- **Parity for a stop's last packets.** With no loss at all, the mean excess of `stops` falls from 9.6 to 7.4 s on one seed. That is 55 ms a stop, and the most that any repair could gain.
  One parity packet for every 16 would save some 40 ms of it, by arithmetic. In `flat-machines` that is 0.8 s a turn. But a crowd's asks are short, so most of a reply's batches would be last ones.
  That takes about 0.7% of the supply, which costs as much again. It would pay only in an idle swarm with lossy links.
- **Shorter probe timeouts.** They matter only if one of a write's last three packets is lost, which is 3 times in 100.
- **Larger packets** would gain 0.6%, and bring back [a stall](bugs/narrowed-path-stalls-a-connection.md).

## CPU

We sampled the chatters of a crowd on kernel links, where a gigabyte received cost all nodes together 23 s. QUIC's connections take 39%, system calls 23%, the runtime's scheduler 7%, allocation 6% and hashing 4%.
No function has over 3.4% by itself. The work is per packet and inside the library, so only larger packets, or a transport of our own, would change it much.
