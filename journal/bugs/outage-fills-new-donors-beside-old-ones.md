# A three-minute outage of the tracker fills upgraded donors with needless copies for good, if others still run 56a64e4b

**Open.**

**Found by** an outside test.

**Class.** Broken promise.

**Promise.** D6, "until the operator says whom to trust, spare copies fill only half of each disk"; CHANGELOG.md, "nodes can be upgraded in any order".

**Trigger.** An ordinary fault, in a default swarm in which three of ten donors are not upgraded. The operator's machine is down for 200 s. No donor dies.

**How it shows.** 3 of 3 runs. The upgraded donors went from 50% to about 70% full, and slices got up to six copies. A second model, which fitted before, was then left with about 100 of 324 slices short, most at one copy. It is a new way into K49.

**Control.** With all ten upgraded, nothing is copied, and the second model gets its three copies.

**Cause.** A donor of protocol 14 refuses a visit, so the roster counts it as dead. `Unled.Plan` (placement/unled.go) finds any shortage of up to a third credible, and gives it the second half of the disks.

**Suggested fix.** While a donor answers the dial but knows no roll call, use only the first halves. Or count it by `AskInventory`, which it does answer.

**Elsewhere.** Donors in their quiet hours are also missing from the count (read).

**Test.** The script of this name in `test/outside/open` is expected to fail.
