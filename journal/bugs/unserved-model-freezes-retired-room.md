# While a listed model's manifest could not be had, no retired copy made way, so repair and lowered caps waited for the seed

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** With the seed down, the operator published a new model and then banned an address. A donor died, and half of the listed slices were still at two copies after 150 s, beside three to six copies of a withdrawn model. A lowered `disk` freed nothing.

**Cause.** A model whose manifest is missing may share slices with a retired one, so the donor deleted none. It waited for that manifest for ever, and still offered the room.

**Fix.** It waits for 15 s. After that retired slices make way again, but only on a witness's word, even after a `discard`. The versions that the missing one has replaced stay, since those are likely to share its slices, and their room is not offered.

**Cost.** If a withdrawn model's weights are published under another name, and that manifest takes over 15 s to come, a full donor may meanwhile delete spare copies of them, which are then made again.

**Test.** `TestSpareRetiredCopiesMakeWayBesideAModelWhoseManifestNobodyHas`. `TestAnEarlierVersionOfAModelWhoseManifestIsMissingDoesNotMakeWay` guards the other side.
