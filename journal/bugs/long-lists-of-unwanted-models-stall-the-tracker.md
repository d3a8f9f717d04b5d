# One network's lists of unwanted models slowed the tracker for everybody

**Fixed.**

**Found by** an outside test of links and hostile members.

**How it showed.** 1,000 made-up donors each reported 4,096 unwanted models. `status` took up to 6 s, and an honest donor got a quarter of its copies.

**Cause.** The index kept each list as it came, and placement searched all of it for each donor and slice.

**Fix.** The index keeps only the models that it has, once each and sorted, so that `Peer.Wants` is a binary search.

**Cost.** A model that the tracker learns of later counts as wanted until the donor's next report. The donor declines such an order.

**Test.** `TestOnlyKnownModelsAreRememberedAsUnwanted`.
