# Should trackers plan deletions, with donors only vetoing?

**Decision.** No. The design was counted and not built: it would save about 600 lines, and 1,200 was the price of its risk. This stands until a forced donor may take a tracker's word.

**Problem.** Trackers forget a retired version, so donors ask each other who has it, and have separate loops for shedding, making way, forcing and leaving.

**The design.** A retired version stays indexed until its discard. A donor reports how much it must free, `placement` orders hand-overs and evictions, and one loop carries them out. With no tracker that loop follows one fixed order.
The veto keeps its rules: an anchor's proof, three witnesses for an eviction, and no eviction where nobody is trusted. A forced donor keeps its order of risk, whatever a tracker says.

**The count.** Removed lines are whole files as they stand, which flatters the design. Added ones are estimates from the nearest code that exists.

| | lines |
|---|--:|
| the loops: `makeway.go`, `shed.go`, `staged.go`, `handon.go`, `canvass` | −724 |
| guessing which retired room is spare: `withhold.go`, `decline.go` | −268 |
| following other donors' deletions: `census.go` | −150 |
| dealing proofs among anchors: `takeover.go`, `progress.go`, `retain/plan.go` | −335 |
| the one loop, with batches, retries, headroom, shared files and the order for no tracker | +330 |
| **donors** | **−1,147** |
| retired versions in the index, with their manifests and reports, less `index/former.go` | +110 |
| planning for an owner's limits, leavers and retired room; `placement/evict.go` has 328 for one purpose | +350 |
| choosing anchors, and turning from slow or refusing ones | +100 |
| **trackers** | **+560** |
| **saved,** before about 100 for messages and the simulation's donor | **about 590** |

The donors' side alone falls short of 1,200, so no estimate of the trackers' side could save it.

**Why the second index stays.** `force.go`, `survey.go`, `spare.go`, `audit/inventory.go`, `retain/order.go` and `retain/settle.go` are 1,031 lines. They serve a forced donor, which must not believe a tracker: [one that had restarted](bugs/force-believes-a-restarted-tracker.md) and [one that named a dead donor](bugs/force-trusts-a-dead-donor.md) have each cost copies.

**Other objections.**

- A tracker keeps no manifest of a retired version, and nobody serves one. A wiped tracker could not index it without a new way to get those.
- No version now expires, so the index would grow with every release until a discard.
- A tracker cannot see a web origin's answers, or whether a deletion frees any disk. Donors would report both, slice by slice.
- The fault at scale was at the seed's disk, and [was fixed there](proofs-in-a-crowd.md).

**What would pay.** A forced donor that sheds on proofs for a minute, and then deletes in one fixed order, would remove most of those 1,031 lines with no change to trackers. It would lose more last copies when the seed is down, so it is a change of promise.
