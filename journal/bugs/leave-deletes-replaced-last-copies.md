# `leave` deletes the only copies of a version that the operator has just replaced

**Open.** It says that it does so.

**Found by** a review of [the fix for withdrawn models](leave-deletes-withdrawn-last-copies.md).

**How it showed.** A donor with the only copy of the old version left within that version's week, and deleted it without `--force`.

**Cause.** A replaced version needs no witness.

**Fix.** The rule for withdrawn models could cover it, and has not been extended to it. Donors give an old version's room to the new one, so many of them hold a last copy of some part of it, which nobody will take. `leave` would then fail for a week after every update, and owners would learn to use `--force`, which spares nothing.

**Meanwhile.** An operator should keep the old version's file until sure of the new one.

**Test.** `TestLeaveSaysThatItDeletesAReplacedVersion`, whose last check is expected to fail.
