# `catch-up --keep swarm` kept an abandoned move

**Fixed.**

**Found by** an outside test of rivals, rotations and thefts.

**How it showed.** After the backup came a theft, a replacement and a ban. One donor heard of a move from that backup, which was then given up. `--keep swarm` undid the replacement and the ban, and `--dry-run` showed neither.

**Cause.** The copy with the highest version was taken for the swarm's, and each `trackers --add` begins an epoch.

**Fix.** The copy that [declares the most thefts](../a-stolen-key-is-judged-by-name.md) is kept. `catch-up` prints what changes for every other copy, also in a dry run. If no theft tells two copies in force apart, `--keep swarm` refuses.

At first a plain `catch-up` left out the move, whose key now counts as retired. The script showed that this stranded the donor which had it, so the command still asks for a side.

**Cost.** In a folder that cannot join the sides of a split swarm, the operator must [name one](split-after-a-theft-loses-one-side.md).

**Test.** `TestKeepingTheSwarmsSideKeepsTheOneThatKnowsOfATheft`, and the script `keep-swarm-keeps-an-abandoned-move`.
