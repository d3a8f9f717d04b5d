# Where nobody is enrolled, spare copies can leave a large new model without room

**Not fixed.** It is one way into [the open bug of surplus copies](untrusted-surplus-blocks-repair.md), which says what is left. A fix was undone, because it lost data.

**Found by** an outside test of the swarm's core.

**How it showed.** 40 slices had one copy, beside 83 of another model with five or six.

**Cause.** Spare copies may fill half of each disk, and [are not evicted on strangers' word](untrusted-surplus-blocks-repair.md). The new model needed more than the other half.

**Fix.** They were evicted for a while, on the word of the donors that had the slice first, which [cannot be made safe](../whom-to-trust.md). Making no spare copies would end this case, but they are what saves a model when many donors die at once: [with a third of each disk for them, 35 times as many slices lost every donor](../room-without-trust.md). None is made any longer in room that a model which is already listed will need.

Fewer spare copies also [double or treble the waits of chats](../room-without-trust.md#what-did-not).

**Meanwhile.** Run `kestrel enrol --present`. More disk helps too, and `kestrel status` says how much.

**Test.** `TestSpareCopiesMakeWayForALargeNewModelOnceTheOperatorVouches`.
