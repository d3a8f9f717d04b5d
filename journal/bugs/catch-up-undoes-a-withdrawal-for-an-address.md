# `catch-up` undid a withdrawal or a replacement for the sake of a web address

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Since the backup, the same weights had only been published from another address.

**Cause.** The address counted as part of the weights.

**Fix.** It is joined apart, as [the description](catch-up-undoes-a-withdrawal-for-a-description.md) is.

**Cost.** None.

**Test.** `TestAWebAddressOutweighsNoChangeOfWeights`.
