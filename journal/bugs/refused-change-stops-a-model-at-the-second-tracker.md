# A change that the swarm has refused stops a model at the second tracker

**Open.** It is a case of [a refused change that stops a model](refused-change-from-a-spare-stops-a-model.md).

**Found by** an outside test of the fixes to the operator's commands.

**How it shows.** A model is replaced in a restored folder, before it has heard from the swarm. With three full donors and two trackers, a chat gets neither version until `catch-up`.

**Cause.** Every tracker suspends what a rival has replaced, since [nothing can show it which side is the stale one](../which-side-of-a-fork-is-stale.md).

**What was tried.** For a while only a node beside the operator's folder suspended anything. That [handed out replaced versions](second-tracker-hands-out-what-it-knows-is-replaced.md), which is worse, and was undone. A seed that [hands its catalogue over only if no tracker has a rival](../which-side-of-a-fork-is-stale.md#keeping-a-refused-change-from-getting-out) mended this case, and had the same fault.

**Test.** The script `refused-change-stops-a-model-at-the-second-tracker` shows it.
