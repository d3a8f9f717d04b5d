# Where nobody is enrolled, a large donor that joins late can leave repair without room

**Not fixed.** It is one way into [the open bug of surplus copies](untrusted-surplus-blocks-repair.md), which says what is left.

**Found by** an outside test of the second round of fixes to copies.

**How it showed.** A large donor took a fourth copy of everything, and three of ten small donors died. 26 slices stayed at two copies beside 75 with four, and `status` asked for no more disk.

**Cause.** The only room was on the large donor, which had those slices already. The small donors could have made room only on its word, and [it may be a stranger](untrusted-surplus-blocks-repair.md).

**Fix.** [No safe one is possible](../whom-to-trust.md). It is a cost of [not deleting copies on strangers' word](1.8-strangers-have-copies-evicted.md). `status` now asks for the disk that is lacking.

Making no spare copies on the large donor would not help. Each stuck slice has lost two of its three small holders, so it needs two new copies, and the large donor can hold only one.
The other needs room on small disks that were nearly full of promised copies before the large donor came. Only a deletion gives that.

**Meanwhile.** Run `kestrel enrol --present`. More disk helps too, and `kestrel status` says how much.

**Test.** `TestWhereNobodyIsTrustedAStuckRepairIsReportedAndEitherRemedyEndsIt`.
