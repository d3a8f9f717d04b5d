# During an upgrade, with the seed dead, an upgraded donor's spare copies do not make way for a repair

**Gone,** since [protocols before 14 are refused](../dropping-old-protocols.md). Its script is in 56a64e4b. It was the cost of [taking no import for an anchor beside an older donor](import-is-an-anchor-beside-an-old-donor.md).

**Found by** an outside test of evictions and forced caps.

**How it showed.** Three trusted donors ran 82c33128, and an upgraded one was full of fourth copies. The seed and a fifth donor died. After 60 s, 21 slices had two copies beside 201 with four.

**Cause.** An older witness gives the same proof from its own file and from an import. So it is no anchor, and the eviction is refused.

**Tried.** Trusting such proofs, as we did at first, lost a whole model when the import was deleted. Trusting them only three at a time would end this wait, but [three donors can import the same model](force-takes-three-imports-for-a-safe-copy.md), so we did not build that. A repair that waits loses nothing by itself.
We then read 82c33128 for any answer that tells the two apart. Its proofs, by reference or by hash, are alike for both. The room that it reports to a tracker leaves imports out, but includes other swarms' slices, and would reach the evicting donor only as a tracker's word.

**Meanwhile.** Start the seed, or upgrade the other donors.

**Test.** The script of this name, which is expected to fail.
