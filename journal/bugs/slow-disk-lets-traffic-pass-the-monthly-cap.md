# A donor whose disk was slow to sync went on past its monthly cap

**Fixed.**

**Found by** an outside test of thin and failing links.

**How it showed.** With 20 MB left and syncs of 15 s, the donor moved 97 MB.

**Cause.** The count was saved by the goroutine that checks the limits.

**Fix.** Another goroutine saves it. The donor now moves 23 MB, as with a quick disk.

**Cost.** None. The folder's other processes still see the count only once it is saved.

**Test.** `TestACapHoldsWhileItsCountIsBeingSaved`
