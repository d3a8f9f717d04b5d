# Donors that are forced a second apart lose half of a retired version that would have fitted

**Fixed.**

**Found by** an outside test of donors that shrink together.

**How it showed.** With the seed dead, four trusted donors each had a listed and a withdrawn model, of 101 slices each. They were forced one second apart to keep 27%.
47 withdrawn slices ended on no disk, while 61 listed ones kept two copies. With both models listed, none was lost.
Forced at one moment, they lost 5 to 9 slices in five of nine runs.

**Cause,** from reading. `Donor.Force` (internal/peer/donor/force.go) calls `makeWayBriefly` before the settlement. That deletes every retired slice at once, on the proof of a donor whose own command has yet to begin.
The last donor is left with the whole version, which does not fit, although all four are still settling who keeps the listed one.

**Tried.** Commit bf67d215 took `makeWayBriefly` out, and the script held. But a donor that was forced alone, with the seed up and the withdrawn model's file deleted, then gave up the only donated copy of 48 of the current model's 101 slices. It kept withdrawn ones that two trusted donors had, since `deleteSafely` first takes whatever an origin proves. So we put it back.

**With the seed up** and that file deleted, four donors lost 45 to 73 slices, with or without `makeWayBriefly`. The tracker orders the deleted listed slices back, and each fetch calls `makeWay`. 82c33128 loses slices in both cases.

**Tried next.** With a live seed a force is over at once, so donors that start a second apart act in turn, and no settlement joins them. Commits dcecbc5a and 6a7a1db1 therefore changed three things.
They sought proofs of retired slices only to save the last donated copy of a listed one. They deleted the slices with more copies first, whatever their version. And for 30 s after a force, retired slices made way for no fetch.

Both scripts then held in eight runs of eight, although 17 slices were still lost if only three donors had the listed model. But an outside test found three losses that 82c33128 does not have, so we undid it.

| script in `test/outside/inturn` | of 101 slices | cause, from reading |
|---|---|---|
| `force-trusts-a-rotten-copy-of-a-retired-slice` | one donor, forced alone, deleted 11 or 12 last sound copies | retired slices went on an inventory, with no proof |
| `donors-forced-in-turn-give-up-the-current-model` | 41 current ones ended on no donor | a listed slice with one other donor went before a retired one with two |
| `forced-donor-keeps-a-spare-retired-model-and-the-current-one-is-lost` | 51 current ones ended on no donor | a listed slice with two other donors went before a retired one with one |

The last row is this bug with the versions exchanged. A donor cannot know who is forced next, so its order of deletion only chooses which version bears the risk.

We then called the loss inherent. That holds only if the cap must be met at any cost.

**Fix.** [`--force` needs a proof of each slice](../forced-caps.md). The last donor stops over its cap and says so, and only `--delete-last-copies` gives the version up.

**Cost.** That donor stays over its cap although the swarm has room for everything, until doubled slices make way elsewhere.

**Test.** `TestDonorsThatAreForcedOnProofsKeepOneCopyBetweenThem`. `force-takes-current-copies-before-spare-retired-ones` and the three scripts above guard the order.
