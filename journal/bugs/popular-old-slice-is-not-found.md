# A chat with a replaced version failed, although a donor in reach had each of its slices

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** With 120 donors, the old version's popular slices had over 20 copies, and then made way for the new one. The chat found no holder of some.

**Cause.** A tracker always named the same first 16 of the donors that had once had a slice, and the copy that was left was often on another.

**Fix.** Each answer begins at a random one of them, so repeated lookups come to all. A donor's search for a witness gains the same.

**Cost.** Such a slice may need several lookups.

**Test.** `TestLookupsOfAReplacedVersionComeToEveryDonorThatHadIt`.
