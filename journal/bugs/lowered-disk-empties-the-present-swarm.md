# Beside an earlier swarm's slices, a lowered `disk` deleted all of the present swarm's, and was never met

**Fixed.**

**Found by** an outside search for lost data.

**How it showed.** The command succeeded. The donor then had none of the present swarm's 130 slices, all of the earlier one's, and twice its cap.

**Cause.** The excess counted slices that only `leave` can hand on.

**Fix.** A running donor refuses a `disk` below what other swarms' slices take, and names `leave`. One that is started with such a cap runs, sheds no listed slice for it, and logs why.

**Tried.** We meant to refuse it in `donate --disk` too. A reviewer pointed out that an unattended service would then no longer start after the upgrade.

**Cost.** The owner must run `leave`, or give `--force`.

**Test.** `TestACapThatAnotherSwarmsSlicesExceedDeletesNothingInVain`, and the script of this name.
