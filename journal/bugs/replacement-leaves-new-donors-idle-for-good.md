# A replacement just after a new donor's first slice left that donor idle for good

**Fixed.**

**Found by** an outside test at scale.

**How it showed.** Three empty donors each kept one old slice, and got no order in 800 s.

**Cause.** A donor that has delivered its trial gets no other. But the retired slice was no holding, so there was nothing to audit either.

**Fix.** A trial counts as delivered only while the donor holds something. That also covers a withdrawal, and a trial slice that rots.

**Cost.** None.

**Test.** `TestANewcomerWhoseTrialSliceIsReplacedGetsAnother`.
