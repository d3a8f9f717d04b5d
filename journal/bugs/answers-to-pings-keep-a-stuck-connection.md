# Answers to pings kept a stuck connection alive

**Fixed** before it was released.

**Found by** a tester of the changes for speed, on the real program.

**How it showed.** A chat without UDP failed with `no reachable holder` beside a healthy seed, when a firewall forgot one of its stream's TCP connections.

**Cause.** Bytes that pile up behind a gap count as a sign of life, since a flooded link delivers little in order. [Pings are repeated](../what-a-fault-costs.md), and their answers piled up there too. So the ping never timed out, and the chat never dialled again.

**Fix.** What waits behind a gap must change by about a packet of weights to count.

**Test.** `TestAnswersToPingsBehindAGapAreNoSignOfWeights`.
