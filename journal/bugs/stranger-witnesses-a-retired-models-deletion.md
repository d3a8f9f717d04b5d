# Where nobody is enrolled, a withdrawn or replaced model can make way on a stranger's word

**Open.** A fix was tried, and stopped the repair of listed models.

**Found by** a review of [the fix that keeps such a model's last copies](lying-tracker-displaces-withdrawn-model.md).

**How it showed.** In a test, a full donor deleted slices of a replaced version to fetch the new one, and its only witness was a donor that nobody vouches for.

**Cause.** The witness for such a deletion, or for one that the owner's limits need, may be any donor, unless some are enrolled. A stranger can prove the slice and then throw it away, and a lying tracker can bring that about with needless orders.

**Fix.** [No check tells that stranger from an honest holder](../whom-to-trust.md), so the only safe rule is to take no witness. That was built and tried: where nobody was trusted, an order displaced a retired slice only after `discard`.
It broke promises about the listed models, in plain use and with no stranger:

- Repair (A6, D4). One of six full donors died after a withdrawal. After 70 s, 1 of the listed model's 110 slices still had two copies, and `status` asked for no disk. Without the rule, repair was over in 10 s.
- A new model (D6). In the script of [an earlier bug](retired-model-holds-back-second-copies.md), it still had one copy after 61 s, and not three after 1 s.

Both would last for the week, or until `discard`, so a listed model's copies would be at risk for the sake of spare copies of one that the operator has given up. The rule was not kept.

**Meanwhile.** Enrol your donors if the invite is public, and keep a model's own file for as long as you may want to publish it again.

**Test.** `TestWhereNobodyIsTrustedNoRetiredModelMakesWayOnAStrangersWord`, which is expected to fail.
