# A new mirror lost its model's room to another model

**Fixed.**

**Found by** `TestAMirrorUsesTheRoomThatItKeepsForItsModel`, which failed now and then.

**How it showed.** A mirror with 10% of its disk to spare never became whole, and its log asked for 61 kB more. Other models' slices do not make way, so that was for good.

**Cause.** A mirror counted the room that it must keep only between two batches of fetches, and it keeps none while it knows of no other model.
A new mirror got its own model's manifest first, counted nothing to keep, and began a batch. The other manifest came a moment later. Until the batch ended, the donor offered its whole disk, and the tracker ordered both models.

A build that logged every count, offer and order showed that sequence in 24 runs of 24. The spare room held 19 of the other model's slices. The 20 runs that passed were ordered 19, and the four that failed 23 to 32.

**A wrong guess** was that the mirror had [lent the room of slices with no source](mirror-keeps-room-for-slices-with-no-source.md). It lent none in any of those runs.

**Fix.** The count records the manifests that it was made from, and an offer counts again if they have changed. The same mistake had two more forms.
The room of a slice that was lost was on offer until the next batch, and is now kept at once. And the donor could ask for orders before the mirror's first count, so the mirror is now attached before the donor runs.

The warning could also count an ordered slice twice, as missing and as using room, if the order ended during the count. It now needs a count during which there was no order. We found that by reading, and no test shows it.

| the test, with `-race`, on five cores | failures |
|---|---|
| before, six runs at a time | 4 of 24 |
| after, six at a time | 0 of 60 |
| after, ten at a time, beside a busy loop on each core | 0 of 60 |

**Cost.** A report that follows a change of the manifests waits for one pass over the mirrored slices.
A mirror of a named model that has no spare room now always fetches a lost slice by itself, at its low priority. Before, a tracker had a few seconds in which to order it there as a repair.

**Limits.** A mirror keeps no room for a model whose manifest it lacks. For a released model it takes no spare copies meanwhile, but for a staged one it does. It also obeys the orders that a tracker gave before hearing the lower offer.

**Tests.** `TestAMirrorKeepsItsRoomWhenAManifestComesDuringABatch`, `TestAMirrorKeepsTheRoomOfASliceThatItLosesDuringABatch` and `TestAMirrorKeepsItsRoomBeforeItsFirstBatch`. Each fails without the fix.
