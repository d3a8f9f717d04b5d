# While a replacement waited for its file, the seed stopped serving the earlier version

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** In a swarm with no donor, a newcomer's chat failed with `no reachable holder`.

**Cause.** The seed opened only the models in the folder's catalogue, and not those in the interim one that it announced. The earlier version's records were gone by then.

**Fix.** The seed also opens whatever the announced catalogue lists. See [the rule for retired versions](../retired-versions-at-the-seed.md).

**Cost.** None.

**Test.** `TestASeedUploadsTheEarlierVersionWhileItsReplacementWaits`, and the script `seed-drops-the-version-that-the-swarm-keeps`.
