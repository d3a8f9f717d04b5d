# A connection for each purpose, on libp2p's parts but without its host

**Decision.** Kestrel opens a plain connection for each purpose, and does not use libp2p's host or a multiplexer.
This stands, but the choice of TCP does not: weights now travel [over QUIC](one-governor.md), and trackers use [datagrams](datagram-sessions.md).

## The problem

The largest scenario has 4,600 processes with about 80 connections each, on 32 cores and under 22 MB a node. Cold misses
keep making new connections. Peers die without a word and come back under the same identity, and must be reachable at once.

libp2p's host works against the last need by design: it keeps one shared connection to a peer and a dial back-off, so a
restarted peer is hidden behind a dead connection until a keep-alive fails. The findings before the design also list five of
its defaults that pass on loopback and fail for real users. So before configuring it, we measured what it costs.

## What was tried

`go test -run - -bench Cost -cpu 1 ./internal/network`, on an AMD EPYC virtual machine that was running other work. Both ends
are in the one process, so each figure is for both together. "Sparse" is a 300-byte request and its reply, in turn over 80
connections, with the process asleep between them; the 60 µs that the sleep itself costs has been taken off. Medians of three.

| | new connection | sparse round trip | memory | goroutines | round trips to first byte sent |
|---|---|---|---|---|---|
| stock host, TCP + TLS + yamux | 4.2 ms | 171 µs | 67 kB | 9 | 3, then identify |
| stock host, QUIC | 5.6 ms | 265 µs | 90 kB | 7 | 1, then identify |
| bare QUIC, one stream | 2.7 ms | 191 µs | 85 kB | 5 | 1 |
| **bare TCP + TLS** | **2.0 ms** | **134 µs** | **27 kB** | **1** | 2 |

The last column is counted from the protocols, not measured. The stock host had its resource manager, metrics, relay and ping
switched off; its benchmark is `internal/network/stock_test.go` in commit e91bb75.

## What won, and why

Bare TCP with TLS, and libp2p's QUIC transport where UDP is needed. The handshake was libp2p's at first, and is now
[a plainer one](lab-cost.md#handshakes). Since that [came to QUIC too](archive/tracker-size.md#what-we-changed) we use quic-go directly, and of libp2p only its UPnP and its rate limiter.

Two volunteers have one long-lived stream between them, so a muxer multiplexes nothing. Without it there is no second layer of
flow control to size for 500 Mbit/s at 100 ms (the kernel tunes TCP's window), no hand-over between goroutines for each
message, no pool to go stale and no back-off to clear. An audit or a circuit gets a connection of its own, so it never queues
behind weights.

QUIC saves a round trip, about 60 ms, on each dial. It costs 40% more CPU a message and three times the memory, and libp2p's
transport pings every 15 s, which would be 24,000 timers a second across that scenario. We kept it for what only it can do:

- punching;
- the rendezvous with a tracker, which shows the tracker our UDP mapping and holds it open;
- any connection that a tracker has no file descriptor for. It refuses TCP beyond 12,000, and the dialler turns to QUIC at once.

The price: a peer holds two connections to each tracker instead of one, and signalling, dial-back and circuits are our own
code instead of AutoNAT, DCUtR and circuit v2, which all need the host. In return an introduction is two
small messages, where DCUtR first builds a relayed connection, and no peer holds a relay reservation.

## Wrong guesses

- That the handshake could be made much cheaper. Three quarters of the 2 ms is TLS, spread thinly over key exchange and
  certificate checks. The post-quantum half of the key exchange is about a seventh, and we left it in until the lab
  showed how many connections a crowd makes.
- That the muxer's cost would show mostly per message. It is a fifth there; the large savings are in memory and in new connections.
- That a QUIC dial-back could test reachability. It would come from the tracker's own socket, and so get in through the very
  mapping that the rendezvous holds open. Dial-backs use TCP.
- That the tracker's word was enough to start a punch. A peer that had just died would then be remembered as one that cannot
  be punched to, for half an hour after its restart. Now the other peer answers the call itself, which costs one more hop.
- That libp2p's port mapping would just work. The test behind a real router showed that in v0.55.0 its NAT-PMP client finds no
  gateway on Linux: it asks for the route to 0.0.0.0, which its routing library refuses. It also ignores the port that a router
  grants. We call the NAT-PMP library ourselves, and keep libp2p's UPnP. Against miniupnpd, a new node was dialable after 1.6 s
  by NAT-PMP and 5.6 s by UPnP.
