# On slow and busy uplinks, repairs were ordered twice, and took longer than the bound

**Fixed.**

**Found by** [setting measured times beside the formula](../../docs/contributing/tracker.md#the-bound-on-repair).

**How it showed.** With holders at 2 Mbit/s and chats on them, a repair took 169 s where the formula gave 138. Some slices got three copies too many.

**Cause.** A repair was overdue after 8 to 40 s, however much its holders had to send. Its donor was then barred from repairs, and another drew on the same uplinks.

**Fix.** While every holder's uplink is full, a repair also gets the time that the quickest of them needs for what is on order, up to four minutes.

**Cost.** A donor that takes an order and does nothing is found out that much later, if every holder is busy.

**Test.** `TestARepairThatWaitsForFullUplinksIsNotOrderedTwice`.
