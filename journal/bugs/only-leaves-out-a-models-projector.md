# `donate --only MODEL` kept none of its projector

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** With three such donors, `status` called the model ready while its projector had no copy. With the seed killed, a picture failed.

**Cause.** A donor's choice went by each entry's own name, and a projector is an entry.

**Fix.** A projector is wanted, or mirrored, if any model that sees by it is, unless the owner has named the projector itself. So `--except` leaves it out with its last model too.

**Cost.** None.

**Test.** `TestAChosenNameCoversItsTagsAndItsProjector`.
