# A new `run` behind a symmetric NAT could not use a birthday punch for its first 40 s

**Fixed.**

**Found by** an outside test of links and routers.

**How it showed.** With `--patience 20s` every chat failed, though the only holder was behind an ordinary router.

**Cause.** The chatter dialled before it knew its kind of NAT, so it made an ordinary punch. That failed, and was remembered against every way through NAT.

**Fix.** A punch's failure is remembered only if the node would still choose that punch. The reply now takes 3 s.

**Test.** `TestAPunchOfTheWrongKindDoesNotBlockABirthdayPunch`.
