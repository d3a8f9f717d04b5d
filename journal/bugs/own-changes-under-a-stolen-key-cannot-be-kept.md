# A revocation after a move from a backup of before a theft was undone

**Fixed.**

**Found by** an outside test of thefts and restores.

**How it showed.** The operator revoked an invite on the moved server, and then restored a newer backup. `catch-up --keep mine` made the invite valid again.

**Cause.** [Judging a stolen key by its name](../a-stolen-key-is-judged-by-name.md) made it count as retired, and a join leaves out a retired key's revocations.

**Fix.** [That clause of `Retires` is undone](early-stolen-no-longer-says-behind.md).

**Cost.** `--keep mine` takes a thief's revocations on that side too, so the command for a thief remains `rotate-key --stolen`. By reading, a folder that hears of the theft from the swarm still leaves out the move's revocations. `--keep swarm` prints what that side loses.

**Test.** `TestARevocationAfterAMoveFromBeforeATheftStands`, and the script `own-changes-under-a-stolen-key-cannot-be-kept`.
