# Simulated nodes are wrong about their uplinks

**Decision.** By default every simulated node overstates its uplink by 4.5%, and has an error of its own, drawn evenly from 5% either way. This stands.

**Problem.** The simulation foretold half of the excess that real packets gave. Its governor knew each link's rate exactly. The real one counts headers and retransmissions, so its rate is 101% of a link
on which weights get 96%. A scheduler that releases 0.98 of that rate builds a backlog in the transport, and was tuned where that could not happen.

## Against kernel links

`flat-machines` with the product of 56a64e4b, no profile: p99 and mean excess in seconds, one run each. The bias is the one measured in the real governor; nothing was fitted.

| seed | kernel links | no error | bias alone | **bias and spread** | a bias of 3.5%, and spread |
|---|--:|--:|--:|--:|--:|
| 9711 | 81, 37 | 46, 25 | 100, 37 | 65, 33 | 58, 30 |
| 9712 | 93, 35 | 43, 22 | 109, 35 | 128, 37 | 122, 36 |
| 9713 | 112, 48 | 60, 28 | 156, 53 | 107, 41 | 74, 36 |
| 171 | 69, 32 | 40, 20 | 72, 31 | 50, 25 | 43, 23 |
| 172 | 91, 39 | 44, 22 | 86, 36 | 64, 32 | 57, 29 |
| the sums, against kernel links | | −48%, −39% | +17%, 0% | **−7%, −12%** | −21%, −19% |

The sums agree, and single swarms do not: with the spread they are up to 38% off, because a handful of fast nodes carry such a swarm, and each draws its own error. The bias alone follows single seeds better.
We keep the spread, since the simulation is there to choose policies, and one that is tuned to a known bias would only have moved the fault.
