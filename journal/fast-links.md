# A TCP lane beside a fast QUIC connection

**Decision.** A QUIC connection that is fast, on a short path, gets a TCP connection beside it, its *lane*. The sender moves the stream to the lane and back between two writes.
The governor paces both, and its probes stay on UDP. Every other connection keeps to QUIC.

## The problem

Between two network namespaces a pull stopped at 1.6 Gbit/s, on six times the CPU of HTTPS, and more holders did not help. Loopback had hidden that, since it uses TCP.
`scripts/fast-links.sh` shows it, beside nginx and curl in the same rounds.
