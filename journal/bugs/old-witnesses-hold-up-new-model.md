# In a half-upgraded swarm with full disks, a new version stayed at two copies

**Fixed.** The rule for old donors [went with protocol 8](../dropping-old-protocols.md).

**Found by** an outside test of the operator's commands.

**How it showed.** With two of five donors on protocol 8, 12 of its 18 slices stayed `queued`, although the replaced version's room would have held five copies.

**Cause.** The tracker named the old donors as witnesses, whose word an upgraded donor does not take. It ordered those evictions for ever, and since room seemed to be coming, never used the retired model's. Any donor that kept refusing its evictions did the same.

**Fix.** An old donor is named as a witness only to another old one. And for 10 s after any eviction has failed or fallen overdue, a copy takes a retired model's room without waiting for another.

**Cost.** A failed eviction can cost a retired model some copies, though [not its last](lying-tracker-displaces-withdrawn-model.md).

**Test.** `TestEvictionsThatFailKeepNoCopyFromARetiredModelsRoom`.
