# When a path is hostile to lanes

**Decision, which stands.** A lane has stalled if it delivers under 1% of a fast rate for 3 s, or if the sender's own machine holds its bytes back. A second reset within a minute counts as a stall too.
That peer is then left to QUIC for ten minutes.

A [lane](fast-links.md) used to have stalled only if it had packets in flight and none was acknowledged. We pulled 660 MB from one seed, between network namespaces, and broke only TCP once a lane had carried 20 MB.
QUIC worked throughout. Each figure is from one run on a busy machine, and a run was stopped after 60 s.

| the fault, made with nftables | before | after |
|---|---|---|
| none | 3.4 s | 3.3 s |
| TCP is dropped at the receiver | 8.7 s | not run again |
| the receiver answers all TCP with a reset | 11.5 s | 11.0 s |
| each TCP connection is reset after 20 kB | 146 MB in 60 s | 17.8 s |
| TCP is policed to 70 kB/s | 74 MB in 60 s | 12.1 s |
| the sender's own firewall drops TCP | 48.0 s | 14.5 s |

- **A reset** leaves nothing in flight. So each new connection took a lane again, lost it, and waited for the scheduler to give up.
- **A trickle** counted as delivery. The sender did leave the lane at once, but the mark that says so waited behind all that the kernel held.
- **A packet that the sender's firewall drops** is never in flight, so it looked like a receiver that had stopped reading. The receiver's window tells the two apart, on Linux 5.4 or later.

One reset does not bar lanes, since a peer that is killed causes one too, and would come back to ten minutes at QUIC's speed.
The check also runs as a stream closes, because the failed write closes it before the governor's next tick.

Replaying or altering a lane's bytes was not tried, since each lane has its own TLS handshake.
