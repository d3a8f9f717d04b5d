# Calls in the load test

**Decision.** A call in `lab/load` ends when one of its two peers is about to dial the other, and the release offers 7,100 a second. The tracker is unchanged, since calls are not its bottleneck. This stands.
[Three trackers carry that](#the-whole-release) with under two cores each.

## The problem

The simulated target has 7,100 dials a second at its peak, and the load test offered 1,070 calls. Given 7,100, with a handshake at the end of each, it fell apart on 32 cores at about 14,000 of its 23,000 peers.
Nobody had measured whether the trackers or the crowd had run out of CPU. The crowd has both ends of every handshake, and no tracker sees any of it.

## What a call costs

These runs had few peers, each 10 to 15 times as busy, and shared three slow cores with their trackers. So only the cores mean anything, and the waits are the crowd's own.

| trackers | peers | calls a second | lookups a second | each tracker's cores | the crowd's | lost calls | p50 and p99 of a lookup, ms |
|--:|--:|--:|--:|---|--:|--:|--:|
| 3 | 439 | 1,579 | 718 | 0.19, 0.12, 0.06 | 0.7 | 0 | 1.3; 112 |
| 1 | 1,096 | 3,034 | 1,233 | 0.45 | 1.4 | 10 of 45,000 | 8.7; 284 |

**One tracker passes on more than its third of 7,100 calls with under half a core,** lookups and all. In its profile, the broker had 3% of the time, and handing a call to the callee's session 9%. The index had 14%, and the system's `sendmsg` 31%.
So a call costs what its datagrams do, about 0.1 ms. That agrees with [the real peers](real-peers-at-the-target.md), whose busiest tracker used one core at 13,200 dials a second.
Sending the call from the socket's goroutine could save a part of the 9%, which is not worth a second way to write.

Even without handshakes the crowd needs three times the tracker's CPU. A try with all 23,000 peers, on 14 cores that other programs were using, fell behind within a minute and was stopped.

## The whole release

56a64e4b and 243dbc75 ran in turn on 32 quiet cores, each with its own test. The second half of `make load-test`, with 50,000 peers, was not run.

    load run -release -peers 23000 -slices 400000 -trackers 3 -kill -join 110s -for 35s -elapsed 26m30s

| three runs each | 56a64e4b | 243dbc75 |
|---|--:|--:|
| calls a second | 1,068, 1,074, 1,052 | 6,791, 6,819, 6,790 |
| a lookup's p99, ms | 67, 33, 24 | 28, 26, 48 |
| a call's p99, ms | | 25, 23, 35 |
| the busiest tracker's cores | 1.97, 1.73, 1.59 | 1.83, 1.69, 1.94 |
| after it is killed: a lookup's p99, ms | 456, 237, 219 | 237, 224, 252 |
| a call's p99 then, ms | | 405 in each |
| calls lost then, of about 240,000 | | 0, 1, 3 |

No lookup failed while it was measured, and no call was lost before the kill. The host was busy during 56a64e4b's first run, in which at least 54 lookups failed while the peers joined.
So six times the calls cost the three trackers about half a core together, and no time that we can see.

## What the test no longer shows

- A punch is counted when its caller has the answer. A reverse call is counted when the callee has it. Whatever a tracker sends after that is not timed, and not missed if it is lost.
- Calls come steadily from all peers, at 0.31 a second each. Before, a chat made 0.43, so a limit on one peer or network is pressed less.
- A call between two peers that have one under way is skipped. So quote the rate that the test prints, and not the one that it offers.
- The crowd's CPU cannot be compared with earlier runs'.
