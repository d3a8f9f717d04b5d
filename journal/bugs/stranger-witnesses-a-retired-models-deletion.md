# Where nobody is enrolled, a withdrawn or replaced model can make way on a stranger's word

**Open.** No fix is possible that still finds room for the listed models by itself.

**Found by** a review of [the fix that keeps such a model's last copies](lying-tracker-displaces-withdrawn-model.md).

**How it showed.** In a test, a full donor deleted slices of a replaced version to fetch the new one, and its only witness was a donor that nobody vouches for.

**Cause.** The witness for such a deletion, or for one that the owner's limits need, may be any donor, unless some are enrolled. A stranger can prove the slice and then throw it away, and a lying tracker can bring that about with needless orders.

**Fix.** [No check tells that stranger from an honest holder](../whom-to-trust.md), so the only safe rule is to take no witness. Then every copy of a retired model would keep its room for a week, or until `discard`.
A listed model would stay below three copies meanwhile, for the sake of spare copies of one that the operator has given up. The listed models come first.

**Meanwhile.** Enrol your donors if the invite is public, and keep a model's own file for as long as you may want to publish it again.

**Test.** `TestWhereNobodyIsTrustedNoRetiredModelMakesWayOnAStrangersWord`, which is expected to fail.
