# A donor deleted a retired version's last donated copies, while others kept spare ones

**Fixed.**

**Found by** the scripts of [two](replaced-version-fetches-crawl.md) [earlier bugs](serve-still-crawls-on-a-replaced-version.md), run again after [every deletion came to need an anchor](../whom-to-trust.md#every-deletion-needs-an-anchor).

**How it showed.** Thirteen trusted donors had room for three copies of a new version, and one and a half of the old. Of the old one's 92 slices, up to four left the donors while about 40 had spare copies, and a turn failed after 60 s.
That happened in four runs of five on b3648076, and in none of three on 9144a3cb, on a very busy machine.

**Cause.** There were three.

1. A donor offers the tracker all of its retired room alike, so the quickest donor was given orders until it had none left.
2. Where donors are trusted, nobody was asked what it kept, so the order was random. Some slices fell to one copy while others had five. Two donors that sought witnesses for the same slice refused each other, and took it for a last copy.
3. A search takes at least a megabyte of candidates, and sent those that it had not needed to the back. With small slices that undid the order in any swarm.

**Fix.** Every swarm now orders by the other donors' inventories and by rank, and a candidate that was not needed keeps its turn.
A donor that has only last donated copies left fails its orders, and withholds its room for five seconds, if enough donors with spare copies lack each ordered slice to bring it to three. Two donors cannot decline in each other's favour, since one that declines has no spare copy.
If none of those donors has taken the slice by the next order, they are lying or cannot fetch, and the donor obeys for ten minutes. The owner's limits and a mirror never wait.

**Tried.** We first blamed only the mutual refusals, and had a donor ask the others three more times, after random pauses. Runs that left a slice with no donor fell from 10 of 11 to 5 of 10, so that was not kept.
With the second and third causes mended but not the first, the test still lost 11 to 14 slices in each run.

**Rejected on paper.** A donor could report the room of its last donated copies apart. Every donor would then have to keep asking every other for a week, whether or not any order came.
Declining for as long as the others' inventories keep shrinking would let a liar hold up a repair by naming one slice fewer each time.

**Cost.** A trusted donor waits up to 2 s for the inventory of one that has just died. A last donated copy still goes, on the seed's proof, where too few other donors could take the order, since a repair comes first.

**Test.** `TestOtherDonorsSpareCopiesMakeWayBeforeALastDonatedOne`, `TestARetiredVersionsMostPlentifulSlicesMakeWayFirst`, `TestOrdersAreLeftOnlyToDonorsThatCanAndDoTakeThem`.
