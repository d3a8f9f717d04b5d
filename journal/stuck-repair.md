# Repair that stuck beside surplus copies

**Decision.** When the planner's quick search finds no room for a slice that has under three copies, it goes through the donors' holdings and misses nothing. This stands.

**The problem.** With nine full donors, five of them behind NAT, seven slices stayed at two copies for over four minutes beside 25 surplus copies. The tracker logged nothing.

**How we found the causes.** A property test draws swarms of 4 to 15 donors with any mix of NAT, fills their disks, and kills some, which leaves room for 3.0 to 3.5 copies. When placement
comes to rest, it looks for a donor that could hold a short slice and may legally give up another. It has its own statement of the eviction rule.

    go test ./internal/tracker/placement -run Legal -v -swarms 10000

| planner | stuck although a legal eviction existed | below the floor at rest |
|---|---|---|
| before | 170 of 1,000 | 183 of 1,000 |
| after | 0 of 10,000 | 511 of 10,000 |

The search for room was a heuristic that was treated as complete. It could miss in four ways:

- A donor behind NAT could use a witness behind NAT only from the 33rd try, and a small swarm has fewer than 33 surplus copies.
- A surplus copy that did not suit one needy slice was struck off for all the others in that round.
- A slice's only dialable copy was never given up, even for a slice below the floor.
- When every disk was full and the surplus lay only on the needy slice's own holders, nothing was tried.

**The fix.** The heuristic stays, since it picks the cheapest evictions and is quick. When it fails for a slice below the floor, the planner goes through the donors' holdings, each donor
at most twice a round, and misses nothing. In the last case it clears a place on one of the slice's own holders, which then takes some other slice off a donor that can hold the needy one.

**What was left.** Every swarm that stayed short had a donor behind symmetric NAT, which could examine only dialable witnesses. Witnesses are now [reached through a tracker's relay](bugs/9.1-repair-sticks-behind-symmetric-nat.md)
as a last resort, and the test requires the floor of every swarm. A tracker now warns when what a model lacks has not shrunk for a minute, and every five minutes after that.
