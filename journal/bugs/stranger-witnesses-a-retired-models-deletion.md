# Where nobody was enrolled, a withdrawn or replaced model could make way on a stranger's word

**Fixed.**

**Found by** a review of [the fix that keeps such a model's last copies](lying-tracker-displaces-withdrawn-model.md).

**How it showed.** In a test, a full donor deleted slices of a replaced version to fetch the new one, and its only witness was a donor that nobody vouches for.

**Cause.** The witness for such a deletion, or for one that the owner's limits need, could be any donor, unless some were enrolled. A stranger can prove the slice and then throw it away, and a lying tracker can bring that about with needless orders.

**Fix.** [No check tells that stranger from an honest holder](../whom-to-trust.md). The first attempt was to take no witness: where nobody was trusted, an order displaced a retired slice only after `discard`.
It broke promises about the listed models, in plain use and with no stranger:

- Repair (A6, D4). One of six full donors died after a withdrawal. After 70 s, 1 of the listed model's 110 slices still had two copies, and `status` asked for no disk. Without the rule, repair was over in 10 s.
- A new model (D6). In the script of [an earlier bug](retired-model-holds-back-second-copies.md), it still had one copy after 61 s, and not three after 1 s.

Both would have lasted for the week, so that rule was not kept. What it lacked was a witness that can be trusted. Now [a deletion needs an anchor](../whom-to-trust.md#every-deletion-needs-an-anchor), and the seed or the web server goes on proving a retired version while it has the file.

**Cost.** Where nobody is trusted and that file is gone, or the seed is away, a retired version's room is freed only by `discard` or by the end of its week. `status` then says that disk is lacking.

**Test.** `TestWhereNobodyIsTrustedNoRetiredModelMakesWayOnAStrangersWord`, `TestASeedProvesARetiredVersionForAsLongAsItHasTheFile` and `TestAReplacedVersionMakesWayOnTheSeedsProofAndItsLastDonatedCopiesGoLast`.
