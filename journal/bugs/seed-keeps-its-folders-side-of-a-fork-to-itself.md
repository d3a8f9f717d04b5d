# A seed could keep its folder's side of a fork to itself

**Fixed.**

**Found by** a trial of [a prototype](../which-side-of-a-fork-is-stale.md#keeping-a-refused-change-from-getting-out), whose control failed too.

**How it showed.** A model was replaced while `host` was stopped, and a spare gave the second tracker a ban. In four of seven starts no tracker heard of the replacement, and newcomers got the old version.

**Cause.** The seed dialled the trackers while it was still reading its folder. If their catalogue came first, the folder's became a rival, and a seed passes no rival on.

**Fix.** A seed dials once it has read its folder, or after 10 s.

**Cost.** A seed whose drive hangs connects 10 s later, and can then still lose the race. A [refused change](refused-change-from-a-spare-stops-a-model.md) now always stops its model, where the race sometimes spared it.

**Test.** `TestASeedWhoseOwnCatalogueIsTheRivalIsSentTheTrackers` checks the outcome, but without the fix it could fail only by chance.
