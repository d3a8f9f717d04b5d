# `enrol --remove` on a revoked donor let it back in

**Fixed.**

**Found by** an outside test of the last fixes.

**How it showed.** A donor's id and the invite that it shared were both enrolled. The operator revoked the id, and then removed it. The tracker admitted the donor again.

**Cause.** [An earlier fix](revoked-donor-with-an-enrolled-invite-stays-in.md) goes by the id's place among the enrolled keys. With the id gone, every invite counted as enrolled later.

**Fix.** At first a revoked id kept its place while a valid key came before it. That caused another bug, [whose fix](removed-revoked-donor-stays-enrolled.md) has replaced the order.

**Cost.** See that page.

**Test.** `TestAnInviteThatWasEnrolledEarlierDoesNotLetARevokedDonorIn`.
