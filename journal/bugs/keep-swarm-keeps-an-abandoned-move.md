# `catch-up --keep swarm` kept an abandoned move

**Fixed.**

**Found by** an outside test of rivals, rotations and thefts.

**How it showed.** After the backup came a theft, a replacement and a ban. One donor heard of a move from that backup, which was then given up. `--keep swarm` undid the replacement and the ban, and `--dry-run` showed neither.

**Cause.** The copy with the highest version was taken for the swarm's, and each `trackers --add` begins an epoch.

**Fix.** The copy that [declares the most thefts](../a-stolen-key-is-judged-by-name.md) is kept. `catch-up` prints what changes for every other copy, also in a dry run. If no theft tells two copies in force apart, `--keep swarm` refuses, [unless the folder lacks a theft](split-after-a-theft-refuses-every-catch-up.md).

At first a plain `catch-up` left out the move, whose key now counts as retired. The script showed that this stranded the donor which had it, so the command still asks for a side.

**Cost.** A folder that cannot join the sides of a split swarm, as when it is older than the split, can no longer keep one of them. The operator needs a folder that has signed one, or must make the changes again after `--keep mine` or `rotate-key --stolen`. Letting the operator name a side by its stamp would mend that.

**Test.** `TestKeepingTheSwarmsSideKeepsTheOneThatKnowsOfATheft`, and the script `keep-swarm-keeps-an-abandoned-move`.
