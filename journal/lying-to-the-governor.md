# What limits a peer that lies to the governor

**Decision.** Replies to probes steer the node's rates, but every connection is also limited by the loss and the round trips that the transport measures
itself. That limit slows only the connections that meet the queue. Near reflectors are believed only while the distant ones bear them out. This stands.

## The problem

The [governor](one-governor.md) replaces QUIC's congestion control, and all that it knew of delay came from replies to its probes. Even a connection's reaction to loss ran only when a reply came.

- A downloader that never replied, beside a connection that denied any queue, had a donor send 90 Mbit/s into a 20 Mbit/s link. A call at that home was delayed by 200 ms.
- Two networks that passed for the nearest reflectors could invent a queue, and left honest peers 0.6 Mbit/s of 20.

## Hiding a queue

An acknowledgement cannot come before its packet has crossed the uplink, so it shows what a reply hides. QUIC's own figure will not do, since it leaves out whatever delay
the peer claims to have added; we time one packet in each 10 ms. Over TCP, Linux supplies the figure.

The difficulty is that a round trip does not say where it waited. An honest chatter whose housemate is uploading returns its acknowledgements 250 ms late, and must not be starved for it.

The figures are in virtual time (`go test ./internal/network/governor -v -run 'Stranger|WayBack'`), for a 20 Mbit/s uplink with a buffer of 250 ms.

| tried | the queue under attack, p50 and p95 | packets dropped |
|---|---|---|
| react to loss without waiting for a reply, and nothing else (measured by the one who found the hole) | | 14% |
| also give the round trip to the path's limit, which cuts by steps | 78 to 120 ms, 250 ms | 2 to 11% |
| a limit of its own, which follows the rate of acknowledgements at each tick | 31 ms, 32 to 38 ms | none |

We expected the path's limit to be enough. But it takes a step in each round trip, the queue included, and waits for two bad ones, so it filled the buffer in every cycle.

Two more designs were dropped on paper. Giving the round trips to the uplink's controller would let one peer choke the whole uplink, by holding back its acknowledgements.
Judging for each connection whether a queue is somebody else's fails against two connections, since each then takes the other for that somebody.

Two things excuse a long round trip. One is three reflectors that see no such queue in the uplink, of which one must be honest. In a swarm that is nearly always so, and nothing changes.
The other is that the queue stays when the whole node slows down. That test costs a node with few peers a little:

| a receiver's housemate uploads, and the sender has | 1 peer | 2 | 6 |
|---|---|---|---|
| Mbit/s of 20 that the receiver gets | 18.9 | 17.4 | 19.9 |

QUIC also sends lost packets again without asking, and its window was brought up to date only by a writer, who may be blocked. The window now follows the governor at each tick, and all packets are held under one and a half times its rate.

On kernel links, with the real program as the liar, the donor now sends 18 Mbit/s into the 20, and the call is delayed by 29 ms, against 11 beside honest downloaders. That is one run.

## Inventing a queue

We first took the three nearest reflectors in place of two, so that one must be honest. An existing test then showed a queue of 117 ms at p95, up from 13: a distant reflector's news is old, and hides a queue that is growing.
So the nearest two still rule, until they have shown 5 ms more than the nearest three over about two seconds. True news differs from old news only while a queue changes. That test is back at 15 ms.

Control messages skip the queue, at 32 kB/s. That was for each connection, so two networks with 40 connections could draw 10 Mbit/s of replies to pings. It is now for each network.

## Honest traffic

From `make household` on virtual machines of 8 cores, one run each, before and after:

| | before | after |
|---|---|---|
| a 20 MB slice at 2% loss, dialled and punched | 2.7 and 3.2 s | 2.7 and 3.0 s |
| an uplink of 20 Mbit/s at 0.5% loss, and one of 500 | 18.8 and 456 Mbit/s | 19.0 and 456 |
| a downlink of 300 Mbit/s at 0.5%, and ten slow senders | 284 and 188 | 284 and 189 |
| an uplink of 20 with a buffer of 10 ms (five runs) | 18.0 to 18.3 | 17.6 to 18.1 |

The last is slower in its first two seconds.

## What a liar can still do

- One that delays its acknowledgements from the start, and then less as the queue grows, hides that queue from any measure of delay. With fewer than three honest networks as peers, or a second lying one, it can fill the buffer as one TCP upload would. Loss then limits it.
- One that acknowledges packets which it never got is limited only by QUIC's check for that, which skips a packet number now and then.
- One that blames a queue between the two homes on its own link is limited by loss alone. That queue is not the household's.
- A round trip that keeps shrinking looks like a queue that was hidden, and can keep the rates 30% low. In virtual time it cost 14%.
- Over TCP on macOS and Windows, only TCP's own congestion control limits a liar.
