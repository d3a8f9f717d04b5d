# A join with over 1,024 bans could not be signed

**Fixed.**

**Found by** an outside test of the limits.

**How it showed.** `catch-up` said to lift some, and `ban --lift` said to catch up.

**Cause.** Only the signing checked the sum.

**Fix.** The folder's own bans that do not fit are left out, and named. A join that passes another limit still needs `--keep`.

**Cost.** None.

**Test.** `TestAJoinNamesTheBansThatDoNotFit`, and the script `join-beyond-the-limit-of-bans-cannot-be-signed`.
