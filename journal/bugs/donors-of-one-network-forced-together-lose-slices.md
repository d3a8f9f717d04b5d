# Donors of one network that are forced together use up each other's allowance, take minutes, and lose slices

**Fixed.**

**Found by** an outside test of donors that shrink together.

**How it showed.** With the seed dead, six trusted donors in one /24 each had six small models, of 198 slices in all. All were forced at once to keep a fifth.
That took 156 s. 15 slices ended on no disk, and 51 kept two copies. In six networks it took 20 s, and lost none.
Even in networks of their own, four donors with twelve models took 92 s, against 12 s in 5a54d35f, though they lost nothing.

**Cause,** from reading. Each pass of `forcing.settle` asks each donor once for each version. `prover.inventory` (internal/peer/audit/inventory.go) gives a network 16 answers, and then one a second.
A pass here needs 30, and `askInventories` waits 20 s. `survey.hear` drops a donor that is still busy then for good, so its copies are overlooked.

**Fix.** Inventories have an allowance of their own, charged by the size of the version, and a busy donor is asked again in each pass. The same script took 12 s and lost nothing.

**Tried.** We asked again only those that had once answered. On a busy machine that lost slices in 5 runs of 36, against none of 71 when all are asked. Why a live donor sometimes misses both tries of the survey is not known.

**Cost.** A subnet may have 128 small inventories, or about 32,000 slices, listed each second.

**Test.** `TestASubnetGetsEnoughSmallInventoriesForASettlement`, and the script of this name.
In 4 of about 210 runs the script's set-up did not end. In the one that we looked into, the mirrors had every slice but did not count, probably because they were full before any had had its trial. D11 allows them ten minutes then.
