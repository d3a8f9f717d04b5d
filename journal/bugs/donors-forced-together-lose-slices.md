# Donors that were forced to shrink at about the same time lost slices that would have fitted

**Fixed.**

**Found by** an outside test of deletions.

**How it showed.** With the seed dead, four enrolled donors each had a whole model of 401 slices. All ran `config disk --force` at once, to keep a third of it.
In two runs, 21 and 29 slices ended on no disk, while over 70 kept three copies. Forced one after another, they lost none.
82c33128 lost 71 in one run, and b264c072 lost 2.
Two donors that were forced four seconds apart lost 15 to 26 of 802 slices in each of four runs, with no warning.

**Cause.** Each donor deleted all of its excess on inventories that the others were outdating, so only rank kept them apart.
By reading, b264c072 first deleted what a donor of higher rank had, and then asked again. Our fixes [for one import](force-takes-an-import-for-a-safe-copy.md) and [for three](force-takes-three-imports-for-a-safe-copy.md) moved all of that behind the last question.

**Fix.** A forced donor never vouches for more than fits in its cap. It begins by marking every slice, and its inventory lists the marked ones as undecided. In each pass it unmarks what it means to keep, asks the others afresh, and deletes the marked slices that one of them keeps.
If two have kept the same slice, the later sees that, and exchanges it for one that nobody keeps. Other slices go only when a pass changes no mark. `retain.Settlement` has the rules.
So a slice is lost only if its holders are left with nothing but last copies. Nobody waits for another, so a donor that dies holds nobody up beyond one question.

| donors, with the seed away and 801 slices | lost before | lost now |
|---|---|---|
| two, 4 s apart, each keeping 50.3% | 6 | 0 |
| eight with about 40% each, at once, each keeping 15% | 70 | 0 |
| four at once keeping 25.3%, enrolled or not; eight keeping 12.8% | not run | 0 |
| two keeping 50.3%, beside a third's `leave --force`; one beside a `leave` | not run | 0 |

Each is one run. In a model with random interleavings, eight donors settled 20,000 slices in seven passes, with no room to spare.

**Rejected on paper.** Marking only each batch, and then asking. Two donors then both delete on a third's word, and leave that one with more last copies than fit.

**What remains.** No slice is moved, so a donor can be left with too many last copies while two others share one that it never had. Forcing in turn has that limit too.

**Cost.** One more inventory from each holder in each pass, and version 13 of the protocol. The warning of lost slices may come although an undecided donor then keeps them. A donor of 82c33128 takes no part.

**Test.** `TestDonorsThatAreForcedTogetherLoseNothingThatFits`, `TestDonorsThatAreForcedAtOneMomentKeepAllThatFits`, which failed in three of four runs before, `TestAForcedDonorPassesAuditsAndAnInterruptionLeavesNoMarks`, and the script of this name.
