# `enrol --remove` on a revoked donor let it back in

**Fixed.**

**Found by** an outside test of the last fixes.

**How it showed.** A donor's id and the invite that it shared were both enrolled. The operator revoked the id, and then removed it. The tracker admitted the donor again.

**Cause.** [An earlier fix](revoked-donor-with-an-enrolled-invite-stays-in.md) goes by the id's place among the enrolled keys. With the id gone, every invite counted as enrolled later.

**Fix.** A revoked id keeps its place while a valid key comes before it. It gives no trust there.

**Cost.** [The id may have to be removed twice](removed-revoked-donor-stays-enrolled.md). By reading, an id that was removed first and revoked afterwards has no place either, and a `catch-up` may change the order.

**Test.** `TestAnInviteThatWasEnrolledEarlierDoesNotLetARevokedDonorIn`.
