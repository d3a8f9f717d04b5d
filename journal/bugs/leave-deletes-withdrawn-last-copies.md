# `leave` deleted the only copies of a withdrawn model

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Seconds after a withdrawal, it deleted 26 last copies and thanked the owner.

**Cause.** A withdrawn model has no holders at any tracker and no takers, so it cannot be handed on, and it was deleted like free room.

**Fix.** For its week, `leave` deletes a withdrawn model's slice only on a witness's proof, as it does a listed one's. The tracker names the donors that had the slice when the model was withdrawn. What nobody proves is kept, and `leave` says so.

The rule was later [extended to replaced versions](leave-deletes-replaced-last-copies.md).

**Cost.** For a week after a withdrawal, `leave` needs `--force` if the donor has a last copy, if every tracker of a large swarm has been restarted since, or if the other holders run an older Kestrel.

**Test.** `TestLeaveKeepsTheLastCopiesOfAWithdrawnModel` and `TestLeaveSaysThatItDeletesAReplacedVersion`.
