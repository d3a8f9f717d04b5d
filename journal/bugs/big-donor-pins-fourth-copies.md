# Where nobody is enrolled, a large donor that joins late can leave repair without room

**Open.** [The tracker's reference](../../docs/contributing/tracker.md#placement) states it as a limit.

**Found by** an outside test of the second round of fixes to copies.

**How it showed.** A large donor took a fourth copy of everything, and three of ten small donors died. 26 slices stayed at two copies beside 75 with four, and `status` asked for no more disk.

**Cause.** The only room was on the large donor, which had those slices already. The small donors could have made room only on its word, and [it may be a stranger](untrusted-surplus-blocks-repair.md).

**Fix.** [No safe one is possible](../whom-to-trust.md). It is a cost of [not deleting copies on strangers' word](1.8-strangers-have-copies-evicted.md). `status` now asks for the disk that is lacking.

**Meanwhile.** Run `kestrel enrol --present`. More disk helps too, and `kestrel status` says how much.

**Test.** `TestWhereNobodyIsTrustedAStuckRepairIsReportedAndEitherRemedyEndsIt`.
