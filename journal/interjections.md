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
| b78ca64f: with the short ids, and [the birthday punch](punching-symmetric-nat.md) | 21.2; 8.5 | 21.2; 10.2 | 23.5; 13.1 | 22.0; 10.6 |
| that, with released batches strictly in turn | 19.9; 8.2 | 20.1; 10.2 | 23.1; 13.0 | 21.0; 10.5 |
| that, with a source that owes beginning at half of the spare downlink | 20.2; 8.2 | 20.1; 10.2 | 22.7; 12.9 | 21.0; 10.4 |

Interjections leave the uplinks' share of weights as it was, and raise the added delay by under 1.3 ms. The last two rows each change only the third, and are within its luck, so we kept neither.
A strict order [once lost](uplink-queue.md#released-batches-share-the-link), perhaps because asks waited behind the batches. The larger start added 1 ms of delay.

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
With 4 bytes the fast uplinks carry 93.9% weights in place of 93.3. That is too little to show in p99 by itself.

## What we did not build

- **Parity for a stop's last packets.** With no loss at all, the mean excess of `stops` falls from 9.6 to 7.4 s on one seed. That is 55 ms a stop, and the most that any repair could gain.
  One parity packet for every 16 would save some 40 ms of it, by arithmetic. In `flat-machines` that is 0.8 s a turn. But a crowd's asks are short, so most of a reply's batches would be last ones.
  That takes about 0.7% of the supply, which costs as much again. It would pay only in an idle swarm with lossy links.
- **Shorter probe timeouts.** They matter only if one of a write's last three packets is lost, which is 3 times in 100.
- **Larger packets** would gain 0.6%, and bring back [a stall](bugs/narrowed-path-stalls-a-connection.md).

## CPU

We sampled the chatters of a crowd on kernel links, where a gigabyte received cost all nodes together 23 s. QUIC's connections take 39%, system calls 23%, the runtime's scheduler 7%, allocation 6% and hashing 4%.
No function has over 3.4% by itself. The work is per packet and inside the library, so only larger packets, or a transport of our own, would change it much.

## What the transport's larger parts are worth

We looked for mechanisms that the uplink's queue had made useless, and found none. These four are only optimisations. The prices are from their own pages, and were not measured again.

| part | lines | without it |
|---|--:|---|
| the raw UDP socket | 380 | up to [twice the CPU](cheap-guest.md) to serve a gigabyte, together with the beat |
| delayed acknowledgements | 130 | a 2.5 Mbit/s uplink carries [up to 13 points less](thin-uplinks.md), together with whole packets |
| several lanes | 110 | a long, fast path gets [0.4 Gbit/s in place of 2](fast-links.md#long-paths) |
| raw reads and writes of TCP | 95 | up to [6% more CPU](lab-cost.md) on emulated links |
