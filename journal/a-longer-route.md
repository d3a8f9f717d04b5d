# A slightly longer route is not a queue

**Decision.** When an uplink's queue has been over its target for 6 s, any peer whose round trip has been steady for as long gets that as its base. This happens once in three minutes for each peer. It stands.

## The problem

A new route was accepted only if it added over 30 ms. A smaller step passed for a queue until the old base was forgotten, after three to six minutes.

| Mbit/s of 20, to four peers, 20 to 40 s after the step | 14 ms more | 20 | 28 |
|---|--:|--:|--:|
| before | 9.5 | 5.7 | 0.7 |
| now | 19.4 or more | 19.4 or more | 19.4 or more |

These are from `go test ./internal/network/governor -v -run SlightlyLonger`.

## Why it is sound

A controller that sees too long a queue sends less than the link drains, so a queue of its own is gone within a second. One that stays within 4 ms for six seconds is a route, or somebody else's.

- **A housemate's upload that its window limits** keeps so steady a queue. The node then takes only what adds its own 6 ms. The housemate keeps 18.0 Mbit/s of 20 (`TestAHousematesSteadyUploadKeepsTheLink`). An upload that fills the buffer is not steady: on kernel links it got 18.6 (`up-rival`).
- **Two nodes in one home** could each accept the other's queue in turn. The three minutes bound that to what forgetting the base already allows. Their queue is 9 ms after a minute.

An earlier trial accepted 8 ms whenever the rate was far below its highest. That needs a memory of the highest rate, which is wrong after a link has become slower, and it had no bound for two nodes.

## What is left

Only the peers that are probed meanwhile learn the new base. As others take their places, a node with many peers can be slowed for 6 s again. A route with over 4 ms of jitter still waits for the base to be forgotten.
