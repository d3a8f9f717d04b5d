# Trackers that hold no connections

**Decision.** A peer has one session with each tracker. It is made of datagrams, and begins from a sealed ticket that outlasts the tracker's restarts. The tracker answers
each request on the goroutine that reads its socket, and sheds all other work when that socket is never empty. This stands. It replaces [lean links](lean-links.md).

The first comparison, of one run each on virtual machines of 8 cores, with `load run -pause 60s -restarts 1 -overload`:

| 50,000 peers | connections | datagrams |
|---|---|---|
| p99 lookup | 14.5 ms | 22.5 ms |
| cores | 1.73 | 1.01 |
| peak memory | 1,459 MB | 671 MB |
| p99 is under 50 ms again, after a pause of 60 s | 16 s | 4 s |
| caught up after a restart with an empty disk | 53 s | 25 s |
| lookups served a second on one core, of 50,000 offered | 0 | 7,900 |
