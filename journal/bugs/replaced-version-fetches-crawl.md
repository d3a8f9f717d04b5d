# Once a replaced version had made way, a turn on it waited seconds for each slice

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** With 13 idle donors, a turn that needed 80 small slices took 33 to 164 s. In a storm one such turn failed with `no reachable holder`, although a donor had the slice.

**Cause.** A tracker said that every donor which had once had a slice still had all of it. Most [had made way since](lying-tracker-displaces-withdrawn-model.md), so they refused, and the chatter then shunned each of them, also for the slices that it did have.

**Fix.** The tracker names them only as peers to try. The chatter asks each for what it announces itself.

**Cost.** The first slice from each such donor waits one more round trip. A donor of an earlier build does not announce a slice that the chatter once had, so the chatter [used to](../dropping-old-protocols.md) ask each of them once anyway.

**Test.** `TestAChatIsNotToldThatAFormerHolderStillHasASlice`.
